package io.cedarleaf.tx.storage.kv;

import java.io.IOException;
import java.nio.file.Path;

/** A RocksDB instance. */
public abstract class RocksStore implements KeyValueStore {
  /** Opens or creates the database in directory. */
  public static RocksStore open(Path directory, RocksResources resources) throws IOException {
    throw new UnsupportedOperationException();
  }
}
