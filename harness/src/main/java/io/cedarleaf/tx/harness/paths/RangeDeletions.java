package io.cedarleaf.tx.harness.paths;

import com.google.common.base.Verify;
import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.ItemRange;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.Versions;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.RecordKind;
import io.cedarleaf.tx.client.BlockingClient;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;

/** Fills a new partition before each request, and deletes it. For one client. */
final class RangeDeletions implements Operation {
  private static final int SAMPLE_COUNT = 100;

  private final BlockingClient client;
  private final int itemCount;
  private final ByteString value = Saves.generateText(100);
  private final List<String> deletedPartitions = new ArrayList<>();
  private String partition = "";

  RangeDeletions(BlockingClient client, int itemCount) {
    this.client = client;
    this.itemCount = itemCount;
  }

  @Override
  public void prepareRequest(int clientIndex) {
    if (!deletedPartitions.isEmpty()) {
      verifyDeleted(deletedPartitions.getLast());
    }
    partition = "account/" + UUID.randomUUID();
    Reads.commitInBatches(
        client, itemCount, index -> Steps.put(createKey(partition, index), value, Versions.ANY));
  }

  @Override
  public void execute(int clientIndex) {
    client.commit(
        client.generateId(partition),
        List.of(Steps.deleteRange(ItemRange.ofPrefix(partition, ""))));
    deletedPartitions.add(partition);
  }

  /** Deletes the last partition too, so that all space can return. */
  @Override
  public void verifyRecords() {
    execute(0);
    deletedPartitions.forEach(this::verifyDeleted);
  }

  /** Reads keys from the whole range, which is mostly not expanded right after its deletion. */
  private void verifyDeleted(String deleted) {
    List<Key> keys =
        IntStream.range(0, SAMPLE_COUNT)
            .mapToObj(index -> createKey(deleted, itemCount * index / SAMPLE_COUNT))
            .toList();
    Verify.verify(
        client.read(keys).getRecordsList().stream()
            .allMatch(record -> record.getKind() == RecordKind.ABSENT),
        "partition=%s has a key after its deletion",
        deleted);
  }

  private static Key createKey(String partitionName, int index) {
    return Steps.key(partitionName, Integer.toString(index));
  }
}
