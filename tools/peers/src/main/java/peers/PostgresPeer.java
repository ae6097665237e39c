package peers;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.function.IntPredicate;

/**
 * Unsharded PostgreSQL. A save is one prepared, autocommitted READ COMMITTED statement that locks
 * the counter last.
 */
final class PostgresPeer implements Peer {
  private static final String SAVE_SQL =
      """
      WITH note AS (UPDATE notes SET body = ?, version = version + 1 WHERE id = ? AND version = ? RETURNING id),
           entry AS (INSERT INTO progress_log SELECT ?, ? FROM note RETURNING id)
      UPDATE counters SET n = n + 1 WHERE id = ? AND EXISTS (SELECT FROM entry)""";

  static Connection openConnection(int shard) throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://127.0.0.1:"
            + (21000 + 10 * shard)
            + "/postgres?user=postgres&prepareThreshold=1");
  }

  static void loadShard(int shard, IntPredicate ownsNote) throws SQLException {
    try (Connection connection = openConnection(shard);
        Statement statement = connection.createStatement()) {
      statement.execute(
          """
          DROP TABLE IF EXISTS notes, counters, progress_log, commit_decisions;
          CREATE TABLE notes (id int PRIMARY KEY, version bigint NOT NULL, body bytea NOT NULL) WITH (fillfactor = 70);
          CREATE TABLE counters (id int PRIMARY KEY, n bigint NOT NULL) WITH (fillfactor = 50);
          CREATE TABLE progress_log (id bigint PRIMARY KEY, entry bytea NOT NULL);
          CREATE TABLE commit_decisions (log_key bigint NOT NULL)""");
      statement.execute(
          "INSERT INTO counters SELECT generate_series(0, " + (COUNTER_COUNT - 1) + "), 0");
      try (PreparedStatement insert =
          connection.prepareStatement("INSERT INTO notes VALUES (?, ?, ?)")) {
        for (int userId = 0; userId < USER_COUNT; userId++) {
          if (ownsNote.test(userId)) {
            bindParameters(insert, userId, INITIAL_VERSION, Save.generateBytes(Save.NOTE_BYTES))
                .addBatch();
          }
        }
        insert.executeBatch();
      }
      statement.execute("VACUUM ANALYZE");
      statement.execute("CHECKPOINT");
    }
  }

  static Totals readShardTotals(int shard) throws SQLException {
    try (Connection connection = openConnection(shard);
        ResultSet row =
            connection
                .createStatement()
                .executeQuery(
                    "SELECT (SELECT sum(n) FROM counters), (SELECT count(*) FROM progress_log)")) {
      row.next();
      return new Totals(row.getLong(1), row.getLong(2));
    }
  }

  static PreparedStatement bindParameters(PreparedStatement statement, Object... values)
      throws SQLException {
    for (int index = 0; index < values.length; index++)
      statement.setObject(index + 1, values[index]);
    return statement;
  }

  @Override
  public void loadData() throws SQLException {
    loadShard(0, userId -> true);
  }

  @Override
  public Client openClient() throws SQLException {
    Connection connection = openConnection(0);
    PreparedStatement statement = connection.prepareStatement(SAVE_SQL);
    return new Client() {
      @Override
      public boolean saveNote(Save save) throws SQLException {
        save.beginAttempt(0);
        return bindParameters(
                    statement,
                    save.body,
                    save.userId,
                    save.expectedVersion,
                    save.getLogKey(),
                    save.logEntry,
                    save.counterId)
                .executeUpdate()
            == 1;
      }

      @Override
      public void close() throws SQLException {
        connection.close();
      }
    };
  }

  @Override
  public Totals readTotals() throws SQLException {
    return readShardTotals(0);
  }
}
