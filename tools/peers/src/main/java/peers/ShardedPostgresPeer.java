package peers;

import static peers.PostgresPeer.bindParameters;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/**
 * Three PostgreSQL shards with client-driven two-phase commit and the last-resource optimization:
 * the other shards write and prepare in parallel, in one round trip, then the counter's shard
 * commits its writes and the decision record in one phase. Only the note and then the counter can
 * block, which excludes distributed deadlock. Recovery is not implemented.
 */
final class ShardedPostgresPeer implements Peer {
  private final ExecutorService executor = Executors.newCachedThreadPool();
  private final AtomicLong lastSaveIndex = new AtomicLong();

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

  private interface ShardTask {
    boolean runOn(int shard) throws SQLException;
  }

  private final class TwoPhaseClient implements Client {
    private final List<Connection> connections;

    // One ID serves all of this client's transactions, so that the SQL text repeats and the driver
    // reuses its server-side prepared statements.
    private final String quotedId = "'" + UUID.randomUUID() + "'";

    TwoPhaseClient(List<Connection> connections) {
      this.connections = connections;
    }

    @Override
    public boolean saveNote(Save save) throws Exception {
      save.beginAttempt(0);
      long logKey = (long) save.userId << 32 | lastSaveIndex.incrementAndGet();
      int counterShard = save.counterId % SHARD_COUNT;
      int[] participants =
          IntStream.of(getNoteShard(save.userId), getLogShard(save.userId))
              .distinct()
              .filter(shard -> shard != counterShard)
              .toArray();
      boolean committed =
          runInParallel(participants, shard -> writeShard(shard, save, logKey))
              && writeShard(counterShard, save, logKey);
      String sql = (committed ? "COMMIT" : "ROLLBACK") + " PREPARED " + quotedId;
      runInParallel(participants, shard -> executeSql(shard, sql, List.of()));
      return committed;
    }

    /** Commits on the counter's shard and prepares elsewhere. Returns false on a stale version. */
    private boolean writeShard(int shard, Save save, long logKey) throws SQLException {
      var sql = new StringBuilder("WITH note AS (");
      List<Object> values = new ArrayList<>();
      if (shard == getNoteShard(save.userId)) {
        sql.append("UPDATE notes SET body = ?, version = version + 1")
            .append(" WHERE id = ? AND version = ? RETURNING id)");
        Collections.addAll(values, save.body, save.userId, save.expectedVersion);
      } else {
        sql.append("SELECT)");
      }
      if (shard == getLogShard(save.userId)) {
        sql.append(", entry AS (INSERT INTO progress_log SELECT ?, ? FROM note)");
        Collections.addAll(values, logKey, save.logEntry);
      }
      if (shard != save.counterId % SHARD_COUNT) {
        sql.append(" SELECT 1 FROM note; PREPARE TRANSACTION ").append(quotedId);
        return executeSql(shard, "BEGIN; " + sql, values);
      }
      sql.append(", decision AS (INSERT INTO commit_decisions SELECT ? FROM note)")
          .append(" UPDATE counters SET n = n + 1 WHERE id = ? AND EXISTS (SELECT FROM note)")
          .append(" RETURNING 1");
      Collections.addAll(values, logKey, save.counterId);
      return executeSql(shard, sql.toString(), values);
    }

    /** Returns whether a statement of sql returned a row. */
    private boolean executeSql(int shard, String sql, List<Object> values) throws SQLException {
      try (PreparedStatement statement = connections.get(shard).prepareStatement(sql)) {
        boolean hasResultSet = bindParameters(statement, values.toArray()).execute();
        while (!hasResultSet && statement.getUpdateCount() != -1) {
          hasResultSet = statement.getMoreResults();
        }
        return hasResultSet && statement.getResultSet().next();
      }
    }

    /** Runs task on zero, one or two shards, and returns whether it returned true on all. */
    private boolean runInParallel(int[] shards, ShardTask task) throws Exception {
      if (shards.length < 2) return shards.length == 0 || task.runOn(shards[0]);
      Future<Boolean> second = executor.submit(() -> task.runOn(shards[1]));
      boolean firstResult = task.runOn(shards[0]);
      return second.get() && firstResult;
    }

    @Override
    public void close() throws SQLException {
      for (Connection connection : connections) connection.close();
    }
  }
}
