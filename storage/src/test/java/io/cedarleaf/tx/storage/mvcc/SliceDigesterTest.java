package io.cedarleaf.tx.storage.mvcc;

import static io.cedarleaf.tx.storage.key.EncodedKey.encodeKey;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.TransactionIds;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.api.proto.RecordKind;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.api.proto.TransactionId;
import io.cedarleaf.tx.raft.proto.SnapshotMetadata;
import io.cedarleaf.tx.storage.fake.MemoryStore;
import io.cedarleaf.tx.storage.proto.Append;
import io.cedarleaf.tx.storage.proto.FinalRecord;
import io.cedarleaf.tx.storage.proto.Mutation;
import io.cedarleaf.tx.storage.proto.SliceDigest;
import io.cedarleaf.tx.storage.proto.SlicePosition;
import io.cedarleaf.tx.storage.runtime.TestEnvironment;
import io.cedarleaf.tx.storage.shard.ShardStore.StateRow;
import io.cedarleaf.tx.testing.DetectsMutation;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Two replicas apply the same writes, and only the second collects garbage and flushes. */
class SliceDigesterTest {
  private static final SlicePosition START = SlicePosition.getDefaultInstance();
  private static final Key KEY = Steps.key("p", "k");
  private static final TransactionId ID = TransactionIds.createId(1, 2);

  private final Random random = new Random(1);
  private final TestEnvironment environment = new TestEnvironment(random);
  private final RecordModel model = new RecordModel();
  private final ReplicaStore plain = new LoopStore(new MemoryStore(), environment).openReplica(1);
  private final LoopStore collectingLoop = new LoopStore(new MemoryStore(), environment);
  private final ReplicaStore collecting = collectingLoop.openReplica(1);
  private long timestamp;

  @Test
  @DetectsMutation(
      name = "scrub-digest-resume",
      rule = "A slice skips the rest of a key that was overwritten since the previous slice.")
  void slicesDoNotDependOnGarbageCollection() {
    SlicePosition position = START;
    int passCount = 0;
    for (int round = 0; round < 4_000; round++) {
      applyRandomWrite();
      applyRandomWrite();
      collecting.writeCheckpoint(SnapshotMetadata.newBuilder().setIndex(timestamp).build());
      collecting.collectGarbage(timestamp, timestamp);
      if (round % 50 == 0) {
        collectingLoop.flush(() -> {});
      }
      environment.runTasks(random.nextInt(30));

      int maxBytes = random.nextInt(1, 500);
      SliceDigest expected = computeDigest(plain, position, maxBytes);
      assertThat(computeDigest(collecting, position, maxBytes)).isEqualTo(expected);
      position = expected.getNext();
      passCount += expected.hasNext() ? 0 : 1;
    }
    assertThat(passCount).isGreaterThan(100);
  }

  @Test
  void slicesCoverEveryRowOnce() {
    for (int round = 0; round < 200; round++) {
      applyRandomWrite();
      SliceDigest slice = computeDigest(plain, START, 1);
      long sizeBytes = slice.getSizeBytes();
      while (slice.hasNext()) {
        slice = computeDigest(plain, slice.getNext(), 1);
        sizeBytes += slice.getSizeBytes();
      }
      assertThat(sizeBytes).isEqualTo(computeDigest(plain, START, Long.MAX_VALUE).getSizeBytes());
    }
  }

  @Test
  @DetectsMutation(
      name = "scrub-digest-batch",
      rule = "A digest omits the writes that follow its call in the same loop task.")
  void omitsLaterWritesOfSameTask() {
    SliceDigest digest =
        environment.awaitResult(
            done -> {
              plain.computeDigest(START, Long.MAX_VALUE, done);
              plain.foldCounter(encodeKey(KEY), 1, 1);
            });

    assertThat(digest).isEqualTo(computeDigest(collecting, START, Long.MAX_VALUE));
  }

  @Test
  void rebuiltReplicaMatchesASourceWithoutFinalRecords() {
    var checkpoint = SnapshotMetadata.newBuilder().setIndex(1).build();
    plain.writeCheckpoint(checkpoint);
    collecting.putCommitRecord(
        ID.getHigh(), ID.getLow(), /* fingerprint= */ 1, /* commitTimestamp= */ 1);

    collecting.deleteAllRows();
    environment.<Boolean>awaitResult(
        done -> collecting.finishInstall(checkpoint, () -> done.accept(true)));

    assertThat(computeDigest(collecting, START, Long.MAX_VALUE))
        .isEqualTo(computeDigest(plain, START, Long.MAX_VALUE));
  }

  @Test
  void hashDependsOnContentOfEveryKindOfRow() {
    List<Consumer<ByteString>> writes =
        List.of(
            value ->
                Mutations.applyMutation(
                    plain,
                    Mutation.newBuilder()
                        .setKey(KEY)
                        .setKind(RecordKind.VALUE)
                        .setValue(value)
                        .build(),
                    1,
                    ID),
            value ->
                Mutations.applyMutation(
                    plain,
                    Mutation.newBuilder()
                        .setKey(Steps.key("p", "log"))
                        .setKind(RecordKind.LOG)
                        .addAppends(Append.newBuilder().setValue(value))
                        .addAppends(Append.newBuilder().setStepIndex(1))
                        .build(),
                    1,
                    ID),
            value -> plain.foldCounter(encodeKey(Steps.key("p", "counter")), 1, value.byteAt(0)),
            value ->
                plain.putFinalRecord(
                    ID, FinalRecord.newBuilder().setCommitTimestamp(value.byteAt(0)).build()),
            value ->
                plain.putStagedStep(
                    ID, 0, ByteString.EMPTY, Step.newBuilder().setValue(value).build()),
            value -> plain.putStateRow(new StateRow(1, ByteString.EMPTY, value)));
    var hashes = new ArrayList<ByteString>();
    for (Consumer<ByteString> write : writes) {
      for (String value : List.of("a", "b", "c".repeat(300), "d".repeat(300))) {
        write.accept(ByteString.copyFromUtf8(value));
        hashes.add(computeDigest(plain, START, Long.MAX_VALUE).getHash());
      }
    }

    assertThat(hashes).doesNotHaveDuplicates();
  }

  private void applyRandomWrite() {
    Key key = Steps.key("p" + random.nextInt(2), "k" + random.nextInt(2));
    KeyRecord record = model.getRecord(key, ++timestamp);
    List<ReplicaStore> stores = List.of(plain, collecting);
    if (record.getKind() == RecordKind.COUNTER && random.nextInt(4) == 0) {
      stores.forEach(
          store -> store.foldCounter(encodeKey(key), model.getVersion(key), record.getCounter()));
    } else {
      Mutation mutation = model.generateMutation(key, timestamp, ID, random);
      stores.forEach(store -> Mutations.applyMutation(store, mutation, timestamp, ID));
    }
  }

  private SliceDigest computeDigest(ReplicaStore store, SlicePosition start, long maxBytes) {
    return environment.awaitResult(done -> store.computeDigest(start, maxBytes, done));
  }
}
