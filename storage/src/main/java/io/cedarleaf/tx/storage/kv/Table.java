package io.cedarleaf.tx.storage.kv;

import com.google.common.collect.ImmutableList;

/** A separate key space; a column family in RocksDB. */
public enum Table {
  /** Checkpoints, state rows, staged steps and garbage lists. */
  METADATA(0),
  /** Versions of values, counters and logs. */
  DATA(1),
  /** Final status records. Supports get and ordered cursors, but no prefix cursors. */
  FINAL_RECORDS(2);

  /** The length of the key prefix that Bloom filters cover and prefix cursors stay within. */
  public static final int PREFIX_BYTES = 8;

  private static final ImmutableList<Table> TABLES = ImmutableList.copyOf(values());

  private final int id;

  Table(int id) {
    this.id = id;
  }

  /** Returns the table's position in {@link #values}, which is part of the storage format. */
  public int getId() {
    return id;
  }

  public static Table ofId(int id) {
    return TABLES.get(id);
  }
}
