package peers;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.etcd.jetcd.ByteSequence;
import io.etcd.jetcd.KV;
import io.etcd.jetcd.KeyValue;
import io.etcd.jetcd.kv.TxnResponse;
import io.etcd.jetcd.op.Cmp;
import io.etcd.jetcd.op.CmpTarget;
import io.etcd.jetcd.op.Op;
import io.etcd.jetcd.options.GetOption;
import io.etcd.jetcd.options.PutOption;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * etcd has no increment. A save reads the counter from the local member, then sends one
 * compare-and-swap Txn. A failed Txn returns the current counter and is retried immediately, as in
 * etcd's STM client.
 */
final class EtcdPeer implements Peer {
  private static final int BATCH_SIZE = 100;
  private static final GetOption LOCAL_READ = GetOption.builder().withSerializable(true).build();
  private static final GetOption METADATA_ONLY = GetOption.builder().withKeysOnly(true).build();

  private final KV store =
      io.etcd.jetcd.Client.builder()
          .endpoints("http://127.0.0.1:23000", "http://127.0.0.1:23001", "http://127.0.0.1:23002")
          .loadBalancerPolicy("round_robin")
          .maxInboundMessageSize(1 << 28)
          .build()
          .getKVClient();

  private static ByteSequence encodeText(Object value) {
    return ByteSequence.from(value.toString(), US_ASCII);
  }

  private static long decodeCount(KeyValue counter) {
    return Long.parseLong(counter.getValue().toString(US_ASCII));
  }

  private static Op createPut(ByteSequence key, ByteSequence value) {
    return Op.put(key, value, PutOption.DEFAULT);
  }

  @Override
  public void loadData() {
    putInBatches(
        USER_COUNT,
        id ->
            createPut(
                encodeText("note/" + id), ByteSequence.from(Save.generateBytes(Save.NOTE_BYTES))));
    putInBatches(COUNTER_COUNT, id -> createPut(encodeText("counter/" + id), encodeText(0)));
  }

  private void putInBatches(int count, IntFunction<Op> createOperation) {
    IntStream.range(0, count / BATCH_SIZE)
        .parallel()
        .forEach(
            batch ->
                store
                    .txn()
                    .Then(
                        IntStream.range(batch * BATCH_SIZE, (batch + 1) * BATCH_SIZE)
                            .mapToObj(createOperation)
                            .toArray(Op[]::new))
                    .commit()
                    .join());
  }

  @Override
  public Client openClient() {
    return save -> {
      ByteSequence noteKey = encodeText("note/" + save.userId);
      ByteSequence counterKey = encodeText("counter/" + save.counterId);
      KeyValue counter = store.get(counterKey, LOCAL_READ).get().getKvs().getFirst();
      while (true) {
        save.beginAttempt(0);
        TxnResponse response =
            store
                .txn()
                .If(
                    new Cmp(noteKey, Cmp.Op.EQUAL, CmpTarget.version(save.expectedVersion)),
                    new Cmp(
                        counterKey, Cmp.Op.EQUAL, CmpTarget.modRevision(counter.getModRevision())))
                .Then(
                    createPut(noteKey, ByteSequence.from(save.body)),
                    createPut(counterKey, encodeText(decodeCount(counter) + 1)),
                    createPut(
                        encodeText("log/" + save.getLogKey()), ByteSequence.from(save.logEntry)))
                .Else(Op.get(noteKey, METADATA_ONLY), Op.get(counterKey, GetOption.DEFAULT))
                .commit()
                .get();
        if (response.isSucceeded()) return true;
        if (response.getGetResponses().get(0).getKvs().getFirst().getVersion()
            != save.expectedVersion) return false;
        counter = response.getGetResponses().get(1).getKvs().getFirst();
      }
    };
  }

  @Override
  public Totals readTotals() {
    var counters =
        store.get(encodeText("counter/"), GetOption.builder().isPrefix(true).build()).join();
    var log =
        store
            .get(encodeText("log/"), GetOption.builder().isPrefix(true).withCountOnly(true).build())
            .join();
    return new Totals(
        counters.getKvs().stream().mapToLong(EtcdPeer::decodeCount).sum(), log.getCount());
  }
}
