package io.cedarleaf.tx.storage.kv;

import com.google.common.base.Throwables;
import com.google.common.primitives.Ints;
import io.cedarleaf.tx.storage.file.UnreadableRangeException;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/** A read of one group's rows has found them damaged or missing. Other groups are unaffected. */
public sealed class DamageException extends UncheckedIOException permits LostValueException {
  private static final long serialVersionUID = 1;

  private final int group;

  /** key is the row that was read or sought; every key starts with its group. */
  public DamageException(byte[] key, IOException cause) {
    super(cause.getMessage(), cause);
    group = Ints.fromByteArray(key);
  }

  /** Returns whether the kernel has failed a read, so that the stored bytes may be intact. */
  public boolean isReadError() {
    return Throwables.getCausalChain(this).stream()
        .anyMatch(
            cause ->
                cause instanceof UnreadableRangeException
                    || (cause instanceof RocksDBException rocks
                        && rocks.getStatus() != null
                        && rocks.getStatus().getCode() == Status.Code.IOError));
  }

  public int getGroup() {
    return group;
  }
}
