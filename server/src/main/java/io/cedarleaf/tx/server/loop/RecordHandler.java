package io.cedarleaf.tx.server.loop;

import io.cedarleaf.tx.server.transport.FrameReader;

/** Processes the received records of one kind. Must keep no reference to a record's memory. */
interface RecordHandler {
  /** Throws a RuntimeException if record is malformed, which drops it. Changes no state. */
  void checkRecord(FrameReader record);

  /** Processes a record that has passed {@link #checkRecord}. An exception is fatal. */
  void handleRecord(FrameReader record);
}
