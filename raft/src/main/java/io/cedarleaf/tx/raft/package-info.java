/**
 * Raft consensus as a deterministic, single-threaded state machine without I/O.
 *
 * <p>A driver owns one {@link io.cedarleaf.tx.raft.RaftReplica} per group. Each loop turn it does
 * the following, in order:
 *
 * <ol>
 *   <li>Passes in ticks, messages and I/O completions ({@code tick}, {@code receive}, {@code
 *       report...}).
 *   <li>Compares {@code isLeader} and {@code getTerm} with their previous values, and tells the
 *       state machine if its leadership has ended.
 *   <li>Applies each entry that {@code pollCommittedEntry} returns.
 *   <li>Completes the confirmations up to {@code getConfirmedRound}.
 *   <li>Proposes, if {@code canPropose}.
 *   <li>Calls {@code flush} and starts the I/O that it requests through {@link
 *       io.cedarleaf.tx.raft.RaftEffects}. It may postpone this step to a later turn.
 * </ol>
 *
 * <p>The replica withholds every message until the writes that it depends on are reported durable,
 * so the driver sends messages at once. The driver must guarantee that:
 *
 * <ul>
 *   <li>Writes reach the disk in order, and a crash keeps a prefix of their parts (hard state,
 *       reset, each entry) that includes every write reported durable.
 *   <li>Everything in {@link io.cedarleaf.tx.raft.StoredState} is durable before the start.
 *   <li>Log entries are deleted only up to the index of a durable checkpoint, after {@code
 *       compactLog}.
 *   <li>It keeps no {@link io.cedarleaf.tx.raft.LogEntry}, because the replica reuses them. The
 *       replica likewise keeps no buffer of a message or a proposal.
 *   <li>Each start gets a random generator with a different seed, because it draws the nonce.
 * </ul>
 */
package io.cedarleaf.tx.raft;
