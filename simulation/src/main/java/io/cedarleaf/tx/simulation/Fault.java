package io.cedarleaf.tx.simulation;

/** The faults of a random run. Each is counted as "fault_" and its name in lower case. */
enum Fault {
  KILL,
  POWER_LOSS,
  POWER_LOSS_ON_ALL,
  GRACEFUL_RESTART,
  PAUSE,
  STALE_LEADER,
  ISOLATION,
  PARTITION,
  ONE_WAY_PARTITION,
  BLOCKED_LINK,
  UNRELIABLE_NETWORK,
  LATE_MESSAGES,
  REPLAYED_MESSAGES,
  LOST_MESSAGES,
  CLOCK_JUMP,
  FAILED_SYNC,
  FULL_DISK,
  STALLED_DISK,
  CORRUPT_LOG,
  EMPTY_DISK,
  OLD_DISK,
  LEADER_CHANGES,
  DRAIN
}
