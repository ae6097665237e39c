# H890, X891: a late abort stops a standby at cluster version 1, or makes its replicas diverge

**Found by** an independent tester, a model, on real processes. The fix of [W308](W308-abort-purged-early.md) introduced both.

**Symptom.** A finalized primary aborted a transaction during a pause of 2 s. A standby of 0.8.0 refused that change file, also after a promotion had chosen its time (H890). In a standby with mixed releases, the replicas diverged until the shard refused everything (X891).

**Cause.** The primary gates `abort_delay` on its own cluster version. An archive carries the field into a cluster with another version, where 0.8.0 refuses it in a request and drops it from a log entry.

**Fix.** For a cluster at version 1, the delay is added to `abort_timestamp`, which retains the outcome equally long. The follower does that for nodes of 0.8.0. The gateway does it too, because a follower of 0.8.0 passes the field on unread. The other new fields of an archive, `follows_deletion` and `is_prefix`, already had a gate.

**What remains.** A follower of 0.8.0 with nodes of 0.8.0 still stops until one of them is upgraded, as the manual says.

**Tests.** `StandbyTest#version1StoresTheDelayOfAnAbortInItsTimestamp` and `ArchiveTest#standbyAtVersion1WaitsForItsFinalization`.
