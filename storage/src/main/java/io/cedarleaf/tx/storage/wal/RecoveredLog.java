package io.cedarleaf.tx.storage.wal;

import io.cedarleaf.tx.raft.proto.Entry;
import io.cedarleaf.tx.raft.proto.HardState;
import java.util.List;

/**
 * What the log holds for one group.
 *
 * @param hardState term 0 and voted_for -1 if none was saved
 * @param entries all retained entries without their data (memberships are included). They are
 *     contiguous, start at or before the checkpoint's index + 1, and end at or after its index.
 */
public record RecoveredLog(HardState hardState, List<Entry> entries) {}
