package peers;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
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
 * Saves use the asynchronous calls: after a lock conflict in a blocking call, the 3.1.0 client uses
 * a released request buffer, and its connections close.
 */
final class IgnitePeer implements Peer {
  private static final double BACKOFF_MILLIS =
      Double.parseDouble(System.getProperty("backoffMillis", "5"));
  private static final int BATCH_SIZE = 1000;
  private static final Set<Integer> ABORT_CODES =
      Set.of(Transactions.ACQUIRE_LOCK_ERR, Transactions.TX_ALREADY_FINISHED_ERR);

  // A 3.1.0 client with several addresses sends a transaction's writes directly to their
  // partitions.
  // If one is acknowledged after a rollback, it throws AssertionError and closes the connection.
  private final List<IgniteClient> nodeClients =
      IntStream.of(22100, 22101, 22102)
          .mapToObj(port -> IgniteClient.builder().addresses("127.0.0.1:" + port).build())
          .toList();
  // Saves queue for a counter here, which favours Ignite. When they contended for its own lock
  // instead, saves on a hot counter stalled for more than 30 s.
  private final List<ReentrantLock> counterLocks =
      Stream.generate(() -> new ReentrantLock(true)).limit(COUNTER_COUNT).toList();
  private int openedClientCount;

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

  private static KeyValueView<Tuple, Tuple> getView(IgniteClient ignite, String tableName) {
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
    nodeClients
        .getFirst()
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
    KeyValueView<Tuple, Tuple> view = getView(nodeClients.getFirst(), tableName);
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
    IgniteClient ignite = nodeClients.get(openedClientCount++ % nodeClients.size());
    KeyValueView<Tuple, Tuple> notes = getView(ignite, "notes");
    KeyValueView<Tuple, Tuple> counters = getView(ignite, "counters");
    KeyValueView<Tuple, Tuple> progressLog = getView(ignite, "progress_log");
    return save -> {
      while (true) {
        save.beginAttempt(BACKOFF_MILLIS);
        Transaction transaction = ignite.transactions().begin();
        Lock counterLock = counterLocks.get(save.counterId);
        boolean locked = false;
        try {
          Tuple note = createNote(save.expectedVersion + 1, save.body);
          Tuple previousNote =
              notes.getAndPutAsync(transaction, createKey(save.userId), note).join();
          if (previousNote.longValue("version") != save.expectedVersion) {
            return false;
          }
          Tuple entry = Tuple.create().set("entry", save.logEntry);
          progressLog.putAsync(transaction, createKey(save.getLogKey()), entry).join();
          counterLock.lock();
          locked = true;
          Tuple counterKey = createKey(save.counterId);
          long count = counters.getAsync(transaction, counterKey).join().longValue("n");
          counters.putAsync(transaction, counterKey, Tuple.create().set("n", count + 1)).join();
          transaction.commitAsync().join();
          return true;
        } catch (CompletionException failure) {
          if (!(failure.getCause() instanceof IgniteException cause
              && ABORT_CODES.contains(cause.code()))) {
            throw failure;
          }
        } finally {
          if (locked) counterLock.unlock();
          transaction.rollbackAsync().exceptionally(_ -> null).join(); // No effect once finished.
        }
      }
    };
  }

  /** Reads every row, because Ignite answers an unfiltered COUNT(*) from a size estimate. */
  @Override
  public Totals readTotals() throws InterruptedException {
    Thread.sleep(3_000); // A query's snapshot lags behind the commits of other clients.
    return new Totals(
        scanColumn("SELECT n FROM counters").getSum(),
        scanColumn("SELECT id FROM progress_log").getCount());
  }

  private LongSummaryStatistics scanColumn(String sql) {
    var statistics = new LongSummaryStatistics();
    try (var rows = nodeClients.getFirst().sql().execute((Transaction) null, sql)) {
      rows.forEachRemaining(row -> statistics.accept(row.longValue(0)));
    }
    return statistics;
  }
}
