package peers;

/** A system under test. Implementations connect to the loopback ports that their script opens. */
interface Peer {
  int USER_COUNT = 200_000;
  int COUNTER_COUNT = 100_000;
  int SHARD_COUNT = 3;
  long INITIAL_VERSION = 1;

  /** Creates the schema, one note per user at INITIAL_VERSION, and every counter at 0. */
  void loadData() throws Exception;

  /** Opens a connection for the exclusive use of one worker thread. */
  Client openClient() throws Exception;

  Totals readTotals() throws Exception;

  interface Client extends AutoCloseable {
    /**
     * Returns true on commit and false on a note version mismatch. An exception is an unknown
     * outcome.
     */
    boolean saveNote(Save save) throws Exception;

    @Override
    default void close() throws Exception {}
  }

  record Totals(long counterSum, long logEntryCount) {}
}
