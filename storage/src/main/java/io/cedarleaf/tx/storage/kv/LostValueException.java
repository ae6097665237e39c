package io.cedarleaf.tx.storage.kv;

import java.io.IOException;

/**
 * A read has reached a row whose damaged value an operator has given up. A reader that catches this
 * can refuse that row alone; to any other it is damage of the group.
 */
public final class LostValueException extends DamageException {
  private static final long serialVersionUID = 1;

  private final byte[] rowKey;
  private final boolean isUnreadable;

  public LostValueException(byte[] rowKey, boolean isUnreadable) {
    super(rowKey, new IOException("the value of a row is lost"));
    this.rowKey = rowKey.clone();
    this.isUnreadable = isUnreadable;
  }

  /** Such a value returns once its blob is readable, so its replica may hold the last copy. */
  @Override
  public boolean isReadError() {
    return isUnreadable;
  }

  public byte[] getRowKey() {
    return rowKey.clone();
  }
}
