package io.cedarleaf.tx.raft;

import io.cedarleaf.tx.raft.proto.HardState;
import io.cedarleaf.tx.raft.proto.SnapshotMetadata;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One write to a group's log. Its parts are written in the order of the components.
 *
 * @param id increases with each write of one {@link RaftReplica}
 * @param hardState replaces the stored hard state, if not null
 * @param reset if not null, discards every entry; the log continues after its index and term
 * @param entries consecutive entries, which replace all entries at or above the first one's index;
 *     the list and its entries are valid only during {@link RaftEffects#writeLog}
 */
public record LogWrite(
    long id,
    @Nullable HardState hardState,
    @Nullable SnapshotMetadata reset,
    List<LogEntry> entries) {}
