package io.cedarleaf.tx.storage.wal;

import io.cedarleaf.tx.raft.proto.Entry;
import io.cedarleaf.tx.raft.proto.HardState;
import io.cedarleaf.tx.raft.proto.LogPosition;
import java.util.List;

/**
 * What the log holds for one group.
 *
 * @param hardState term 0 and voted_for -1 if none was saved
 * @param start the checkpoint's position, or that of the last released entry if the store has lost
 *     the checkpoint that replaced it
 * @param entries the usable entries without their data (memberships are included). They are
 *     contiguous, begin at or before start's index + 1, and end at or after its index.
 */
public record RecoveredLog(HardState hardState, LogPosition start, List<Entry> entries) {}
