package io.cedarleaf.tx.workload.history.random;

import static com.google.common.base.Verify.verify;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.Versions;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.api.proto.RecordKind;
import io.cedarleaf.tx.client.CedartxClient;
import io.cedarleaf.tx.client.Transaction;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Transactions through client.run that keep invariants which need serializability. The history
 * checker verifies the conditions that were sent; these verify that the client sends them all.
 */
final class InvariantTransactions {
  private static final int ACCOUNT_COUNT = 4;
  private static final int MAX_MEMBER_COUNT = 2;

  private final CedartxClient client;
  private final StepGenerator generator;
  private final RandomGenerator random;

  InvariantTransactions(CedartxClient client, StepGenerator generator) {
    this.client = client;
    this.generator = generator;
    random = generator.getRandom();
  }

  CompletableFuture<?> runTransaction() {
    int choice = random.nextInt(3);
    return client.run(
        transaction ->
            (switch (choice) {
                  case 0 -> transferAmount(transaction);
                  case 1 -> toggleFlag(transaction);
                  default -> changeMembers(transaction);
                })
                .thenCompose(
                    _ -> generator.drawPercent(10) ? transaction.stage() : completedFuture(null)));
  }

  /** Lost update: the balances sum to zero. */
  private CompletableFuture<Void> transferAmount(Transaction transaction) {
    List<Key> accounts = createKeys("account", ACCOUNT_COUNT);
    int source = random.nextInt(ACCOUNT_COUNT);
    int target = (source + random.nextInt(1, ACCOUNT_COUNT)) % ACCOUNT_COUNT;
    long amount = random.nextLong(1, 1_000);
    return transaction
        .readUnvalidated(accounts)
        .thenCompose(
            records -> {
              long total = records.stream().mapToLong(InvariantTransactions::parseBalance).sum();
              verify(total == 0, "balances sum to %s; expected 0: %s", total, records);
              return transaction.read(List.of(accounts.get(source), accounts.get(target)));
            })
        .thenAccept(
            records -> {
              putBalance(transaction, records.get(0), -amount);
              putBalance(transaction, records.get(1), amount);
            });
  }

  /** Write skew: at most one of two flags is present. */
  private CompletableFuture<Void> toggleFlag(Transaction transaction) {
    List<Key> flags = createKeys("flag", 2);
    return transaction
        .read(flags)
        .thenAccept(
            records -> {
              List<KeyRecord> present =
                  records.stream().filter(row -> row.getKind() != RecordKind.ABSENT).toList();
              verify(present.size() <= 1, "both flags are present: %s", records);
              if (present.isEmpty()) {
                transaction.put(flags.get(random.nextInt(2)), generator.drawValue());
              } else {
                transaction.delete(present.getFirst().getKey());
              }
            });
  }

  /** Phantom: a range has at most MAX_MEMBER_COUNT items. */
  private CompletableFuture<Void> changeMembers(Transaction transaction) {
    String partition = generator.getKeySpace().getPartition("members");
    return transaction
        .scan(partition, "m")
        .thenAccept(
            records -> {
              verify(records.size() <= MAX_MEMBER_COUNT, "too many members: %s", records);
              if (records.size() < MAX_MEMBER_COUNT) {
                Key member = Steps.key(partition, "m" + random.nextInt(16));
                transaction.put(member, generator.drawValue(), Versions.ANY);
              } else {
                transaction.delete(records.get(random.nextInt(records.size())).getKey());
              }
            });
  }

  private List<Key> createKeys(String name, int count) {
    return IntStream.range(0, count)
        .mapToObj(index -> Steps.key(generator.getKeySpace().getPartition(name + index), ""))
        .toList();
  }

  private static void putBalance(Transaction transaction, KeyRecord account, long delta) {
    transaction.put(
        account.getKey(), ByteString.copyFromUtf8(Long.toString(parseBalance(account) + delta)));
  }

  private static long parseBalance(KeyRecord account) {
    return account.getValue().isEmpty() ? 0 : Long.parseLong(account.getValue().toStringUtf8());
  }
}
