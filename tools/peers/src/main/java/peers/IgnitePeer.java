package peers;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.apache.ignite.IgniteServer;
import org.apache.ignite.InitParameters;
import org.apache.ignite.client.IgniteClient;
import org.apache.ignite.lang.ErrorGroups.Transactions;
import org.apache.ignite.lang.IgniteException;
import org.apache.ignite.table.KeyValueView;
import org.apache.ignite.table.Tuple;
import org.apache.ignite.tx.Transaction;

/**
 * Apache Ignite 3 through the thin client's key-value API, in one read-write transaction per save.
 */
final class IgnitePeer implements Peer {
  private static final double BACKOFF_MILLIS =
      Double.parseDouble(System.getProperty("backoffMillis", "5"));
  private static final int BATCH_SIZE = 1000;

  private final IgniteClient ignite =
      IgniteClient.builder()
          .addresses("127.0.0.1:22100", "127.0.0.1:22101", "127.0.0.1:22102")
          .build();

  /**
   * Starts an embedded server node. Arguments: NAME CONFIG_FILE WORK_DIRECTORY. "node0" initializes
   * the cluster.
   */
  static final class Server {
    public static void main(String[] arguments) throws Exception {
      IgniteServer server =
          IgniteServer.start(arguments[0], Path.of(arguments[1]), Path.of(arguments[2]));
      if (arguments[0].equals("node0")) {
        server.initCluster(
            InitParameters.builder()
                .clusterName("peers")
                .metaStorageNodeNames("node0", "node1", "node2")
                .build());
      }
      server.waitForInitAsync().join();
      System.out.println("node is ready");
      Thread.currentThread().join();
    }
  }

  private KeyValueView<Tuple, Tuple> getView(String tableName) {
    return ignite.tables().table(tableName).keyValueView();
  }

  private static Tuple createKey(long id) {
    return Tuple.create().set("id", id);
  }

  private static Tuple createNote(long version, byte[] body) {
    return Tuple.create().set("version", version).set("body", body);
  }

  @Override
  public void loadData() {
    ignite
        .sql()
        .executeScript(
            """
        DROP TABLE IF EXISTS notes; DROP TABLE IF EXISTS counters; DROP TABLE IF EXISTS progress_log;
        CREATE ZONE IF NOT EXISTS cedarleaf (PARTITIONS 12, REPLICAS 3) STORAGE PROFILES ['default'];
        CREATE TABLE notes (id BIGINT PRIMARY KEY, version BIGINT, body VARBINARY(1024)) ZONE cedarleaf;
        CREATE TABLE counters (id BIGINT PRIMARY KEY, n BIGINT) ZONE cedarleaf;
        CREATE TABLE progress_log (id BIGINT PRIMARY KEY, entry VARBINARY(100)) ZONE cedarleaf;""");
    putInBatches(
        "notes",
        USER_COUNT,
        id -> createNote(INITIAL_VERSION, Save.generateBytes(Save.NOTE_BYTES)));
    putInBatches("counters", COUNTER_COUNT, id -> Tuple.create().set("n", 0L));
  }

  private void putInBatches(String tableName, int count, IntFunction<Tuple> createValue) {
    KeyValueView<Tuple, Tuple> view = getView(tableName);
    IntStream.range(0, count / BATCH_SIZE)
        .parallel()
        .forEach(
            batch -> {
              Map<Tuple, Tuple> rows = new HashMap<>();
              for (int id = batch * BATCH_SIZE; id < (batch + 1) * BATCH_SIZE; id++)
                rows.put(createKey(id), createValue.apply(id));
              view.putAll(null, rows);
            });
  }

  @Override
  public Client openClient() {
    KeyValueView<Tuple, Tuple> notes = getView("notes");
    KeyValueView<Tuple, Tuple> counters = getView("counters");
    KeyValueView<Tuple, Tuple> progressLog = getView("progress_log");
    return save -> {
      while (true) {
        save.beginAttempt(BACKOFF_MILLIS);
        Transaction transaction = ignite.transactions().begin();
        try {
          Tuple previousNote =
              notes.getAndPut(
                  transaction,
                  createKey(save.userId),
                  createNote(save.expectedVersion + 1, save.body));
          if (previousNote.longValue("version") != save.expectedVersion) {
            transaction.rollback();
            return false;
          }
          progressLog.put(
              transaction, createKey(save.getLogKey()), Tuple.create().set("entry", save.logEntry));
          Tuple counterKey = createKey(save.counterId);
          long count = counters.get(transaction, counterKey).longValue("n");
          counters.put(transaction, counterKey, Tuple.create().set("n", count + 1));
        } catch (IgniteException failure) {
          transaction.rollback();
          if (failure.code() == Transactions.ACQUIRE_LOCK_ERR)
            continue; // Aborted by wait-die deadlock prevention.
          throw failure;
        }
        transaction.commit();
        return true;
      }
    };
  }

  @Override
  public Totals readTotals() {
    return new Totals(
        queryLong("SELECT CAST(SUM(n) AS BIGINT) FROM counters"),
        queryLong("SELECT COUNT(*) FROM progress_log"));
  }

  private long queryLong(String sql) {
    try (var rows = ignite.sql().execute((Transaction) null, sql)) {
      return rows.next().longValue(0);
    }
  }
}
