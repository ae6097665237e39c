package io.cedarleaf.tx.storage.kv;

import com.google.common.primitives.Ints;
import java.io.IOException;
import java.io.UncheckedIOException;

/** A read of one group's rows has found them damaged or missing. Other groups are unaffected. */
public sealed class DamageException extends UncheckedIOException permits LostValueException {
  private static final long serialVersionUID = 1;

  private final int group;

  /** key is the row that was read or sought; every key starts with its group. */
  public DamageException(byte[] key, IOException cause) {
    super(cause.getMessage(), cause);
    group = Ints.fromByteArray(key);
  }

  public int getGroup() {
    return group;
  }
}
