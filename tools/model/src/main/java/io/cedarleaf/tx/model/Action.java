package io.cedarleaf.tx.model;

/** One atomic transition at the leader (shard, term). id is a transaction or a reader. */
record Action(ActionKind kind, int shard, int term, int id, int argument, Message message) {
  /** Ignores timestamps and log indexes, which change when a schedule is minimized. */
  boolean isEquivalent(Action other) {
    if (kind != other.kind
        || shard != other.shard
        || term != other.term
        || id != other.id
        || argument != other.argument) return false;
    return message == null
        || message.kind() == other.message.kind()
            && message.attempt() == other.message.attempt()
            && message.shard() == other.message.shard();
  }
}
