package io.cedarleaf.tx.transaction.state;

/** Learns the result of a command, unless its leader is deposed first. */
public interface Proposer {
  Proposer NONE = _ -> {};

  /** Called after the command has changed the state, with the log index of its entry. */
  void onApplied(long index);

  /** Called instead of onApplied if the command would create the record of an expired ID. */
  default void onExpired() {}
}
