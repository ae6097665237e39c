package io.cedarleaf.tx.transaction.state;

import com.google.common.base.VerifyException;
import io.cedarleaf.tx.api.EntryPositions;
import io.cedarleaf.tx.api.TransactionIds;
import io.cedarleaf.tx.api.proto.EntryPosition;
import io.cedarleaf.tx.api.proto.RecordKind;
import io.cedarleaf.tx.storage.key.EncodedKey;
import io.cedarleaf.tx.storage.shard.ShardStore;

/** Turns the effects of committed transactions into rows, on their home and on participants. */
final class CommitApplier {
  private final ShardStore store;

  CommitApplier(ShardStore store) {
    this.store = store;
  }

  /** Reads effects to their end. logPosition is that of the list's first byte, or 0. */
  void applyEffects(EffectList effects, long timestamp, long idHigh, long idLow, long logPosition) {
    while (effects.next()) {
      EncodedKey key = effects.getKey();
      long operand = effects.getOperand();
      switch (effects.getType()) {
        case VALUE ->
            store.putValue(
                key, timestamp, effects.wrapValue(logPosition), effects.getPreviousKind(), operand);
        case TOMBSTONE -> applyDeletion(key, timestamp, effects.getPreviousKind());
        case TRIM -> applyTrim(effects, timestamp, idHigh, idLow);
        case DELTA -> store.putDelta(key, timestamp, idHigh, idLow, operand);
        case LOG_ENTRY ->
            store.putLogEntry(
                key, timestamp, idHigh, idLow, (int) operand, effects.wrapValue(logPosition));
        case CHECK, CHECK_RANGE -> {}
        case NULL_VAL -> throw new VerifyException("an effect has no type");
        // A null label makes the compiler require a case for every constant.
        case null -> throw new VerifyException("an effect has no type");
      }
    }
  }

  private void applyDeletion(EncodedKey key, long timestamp, RecordKind previousKind) {
    // An effect from before 0.8.0 has ABSENT for every kind.
    if (previousKind == RecordKind.LOG || previousKind == RecordKind.ABSENT) {
      store.putLogTombstone(key, timestamp);
    } else {
      store.putTombstone(key, timestamp);
    }
  }

  private void applyTrim(EffectList effect, long timestamp, long idHigh, long idLow) {
    EntryPosition position = effect.parseValue(EntryPosition.parser());
    if (position.getCommitTimestamp() == 0) {
      position =
          EntryPositions.of(
              timestamp, TransactionIds.createId(idHigh, idLow), position.getStepIndex());
    }
    store.putTrim(effect.getKey(), timestamp, position);
  }
}
