package peers;

import static peers.PostgresPeer.bindParameters;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/**
 * Three PostgreSQL shards with client-driven two-phase commit and the last-resource optimization:
 * the other shards prepare in parallel, then the counter's shard commits the increment and the
 * decision record in one phase. Locks are acquired in the order note, log, counter, which excludes
 * distributed deadlock. Recovery is not implemented.
 */
final class ShardedPostgresPeer implements Peer {
  private final ExecutorService executor = Executors.newCachedThreadPool();

  // Each (note shard, log shard) pair is equally frequent.
  private static int getNoteShard(int userId) {
    return userId % SHARD_COUNT;
  }

  private static int getLogShard(int userId) {
    return userId / SHARD_COUNT % SHARD_COUNT;
  }

  @Override
  public void loadData() throws SQLException {
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      int owner = shard;
      PostgresPeer.loadShard(shard, userId -> getNoteShard(userId) == owner);
    }
  }

  @Override
  public Client openClient() throws SQLException {
    List<Connection> connections = new ArrayList<>();
    for (int shard = 0; shard < SHARD_COUNT; shard++)
      connections.add(PostgresPeer.openConnection(shard));
    return new TwoPhaseClient(connections);
  }

  @Override
  public Totals readTotals() throws SQLException {
    Totals sum = new Totals(0, 0);
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      Totals totals = PostgresPeer.readShardTotals(shard);
      sum =
          new Totals(
              sum.counterSum() + totals.counterSum(), sum.logEntryCount() + totals.logEntryCount());
    }
    return sum;
  }

  private final class TwoPhaseClient implements Client {
    private final List<Connection> connections;

    TwoPhaseClient(List<Connection> connections) {
      this.connections = connections;
    }

    @Override
    public boolean saveNote(Save save) throws Exception {
      save.beginAttempt(0);
      Connection note = connections.get(getNoteShard(save.userId));
      Connection log = connections.get(getLogShard(save.userId));
      Connection counter = connections.get(save.counterId % SHARD_COUNT);
      note.setAutoCommit(false); // The driver pipelines BEGIN with the next statement.
      if (executeUpdate(
              note,
              "UPDATE notes SET body = ?, version = version + 1 WHERE id = ? AND version = ?",
              save.body,
              save.userId,
              save.expectedVersion)
          == 0) {
        note.rollback();
        note.setAutoCommit(true);
        return false;
      }
      log.setAutoCommit(false);
      executeUpdate(log, "INSERT INTO progress_log VALUES (?, ?)", save.getLogKey(), save.logEntry);

      List<Connection> participants =
          new ArrayList<>(note == log ? List.of(note) : List.of(note, log));
      participants.remove(counter);
      String transactionId = UUID.randomUUID().toString();
      executeInParallel(participants, "PREPARE TRANSACTION '" + transactionId + "'");
      executeUpdate(
          counter,
          "WITH decision AS (INSERT INTO commit_decisions VALUES (?)) "
              + "UPDATE counters SET n = n + 1 WHERE id = ?"
              + (counter.getAutoCommit() ? "" : "; COMMIT"),
          transactionId,
          save.counterId);
      for (Connection connection : connections) connection.setAutoCommit(true);
      executeInParallel(participants, "COMMIT PREPARED '" + transactionId + "'");
      return true;
    }

    /** The driver caches the server-side prepared statement by its SQL text. */
    private static int executeUpdate(Connection connection, String sql, Object... values)
        throws SQLException {
      try (PreparedStatement statement = connection.prepareStatement(sql)) {
        return bindParameters(statement, values).executeUpdate();
      }
    }

    private static boolean executeCommand(Connection connection, String sql) throws SQLException {
      try (Statement statement = connection.createStatement()) {
        return statement.execute(sql);
      }
    }

    /** Executes sql on zero, one or two participants. */
    private void executeInParallel(List<Connection> participants, String sql) throws Exception {
      Future<?> second =
          participants.size() == 2
              ? executor.submit(() -> executeCommand(participants.get(1), sql))
              : null;
      if (!participants.isEmpty()) executeCommand(participants.get(0), sql);
      if (second != null) second.get();
    }

    @Override
    public void close() throws SQLException {
      for (Connection connection : connections) connection.close();
    }
  }
}
