package io.cedarleaf.tx.server.loop.context;

import io.cedarleaf.tx.server.frame.FrameReader;

/** Processes the received records of one kind. Must keep no reference to a record's memory. */
public interface RecordHandler {
  /**
   * Throws a RuntimeException if record is malformed, which drops it. Changes no state, but may
   * keep what it has decoded for handleRecord.
   */
  void checkRecord(FrameReader record);

  /** Processes a record that has just passed {@link #checkRecord}. An exception is fatal. */
  void handleRecord(FrameReader record);
}
