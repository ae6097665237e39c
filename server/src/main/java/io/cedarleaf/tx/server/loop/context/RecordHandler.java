package io.cedarleaf.tx.server.loop.context;

import io.cedarleaf.tx.server.frame.FrameReader;

/** Processes the received records of one kind. Must keep no reference to a record's memory. */
public interface RecordHandler {
  /** Throws a RuntimeException if record is malformed, which drops it. Changes no state. */
  void checkRecord(FrameReader record);

  /** Processes a record that has passed {@link #checkRecord}. An exception is fatal. */
  void handleRecord(FrameReader record);
}
