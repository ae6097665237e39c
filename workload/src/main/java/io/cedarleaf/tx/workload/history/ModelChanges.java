package io.cedarleaf.tx.workload.history;

import static java.util.Objects.requireNonNull;

import io.cedarleaf.tx.api.Versions;
import io.cedarleaf.tx.api.proto.Change;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.api.proto.Operation;
import io.cedarleaf.tx.api.proto.RecordKind;
import io.cedarleaf.tx.api.proto.Step;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Derives from the model what a change feed must hold. */
record ModelChanges(DataModel model) {
  private static final Comparator<Change> KEY_ORDER =
      Comparator.comparing((Change change) -> change.getKey().getPartition())
          .thenComparing(change -> change.getKey().getItem());

  /** Only the changes of one key have a defined order. */
  static List<Change> sortByKey(Stream<Change> changes) {
    return changes.sorted(KEY_ORDER).toList();
  }

  /** Returns the net effects of a committed transaction. */
  Stream<Change> streamChanges(TransactionTrace transaction, List<Step> steps) {
    return steps.stream()
        .filter(KeyState::isWrite)
        .map(Step::getKey)
        .distinct()
        .flatMap(key -> listChanges(transaction, key).stream());
  }

  /** Returns the record of key at snapshot with all of its entries, or null if it is absent. */
  @Nullable KeyRecord findRecord(Key key, long snapshot) {
    KeyState state = model.getTimeline(key).getStateAt(snapshot);
    var record =
        KeyRecord.newBuilder()
            .setKey(key)
            .setKind(state.kind())
            .setVersion(Versions.ofTimestamp(state.timestamp()));
    return switch (state.kind()) {
      case VALUE -> record.setValue(state.value()).build();
      case COUNTER -> record.setCounter(state.counter()).build();
      case LOG -> record.addAllEntries(state.streamEntries().toList().reversed()).build();
      case ABSENT, UNRECOGNIZED -> null;
    };
  }

  /** Follows the states after the transaction's steps back to its last put or delete. */
  private List<Change> listChanges(TransactionTrace transaction, Key key) {
    KeyState last =
        model.getTimeline(key).getWritesAt(transaction.getOutcome().getCommitTimestamp()).stream()
            .filter(write -> transaction.equals(write.writer()))
            .findFirst()
            .orElse(KeyState.INITIAL);
    List<Change> changes = new ArrayList<>();
    @Nullable Change trim = null;
    if (last.kind() == RecordKind.COUNTER) {
      changes.add(createChange(Operation.ADD, key).setDelta(last.delta()).build());
    }
    for (KeyState state = last; transaction.equals(state.writer()); state = state.getPrevious()) {
      KeyState.LogExtent log = state.log();
      if (log != null && log.isEntry()) {
        changes.addFirst(
            createChange(Operation.APPEND, key)
                .setValue(state.value())
                .setStepIndex(state.stepIndex())
                .build());
      } else if (log != null && trim == null) {
        trim =
            createChange(Operation.TRIM, key)
                .setThrough(requireNonNull(log.trimmedThrough()))
                .build();
      } else if (state.kind() == RecordKind.VALUE) {
        return List.of(createChange(Operation.PUT, key).setValue(state.value()).build());
      } else if (state.kind() == RecordKind.ABSENT) {
        changes.addFirst(createChange(Operation.DELETE, key).build());
        break;
      }
    }
    if (trim != null) {
      changes.add(trim);
    }
    return changes;
  }

  private static Change.Builder createChange(Operation operation, Key key) {
    return Change.newBuilder().setOperation(operation).setKey(key);
  }
}
