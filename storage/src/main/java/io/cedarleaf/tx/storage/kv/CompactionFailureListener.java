package io.cedarleaf.tx.storage.kv;

import org.jspecify.annotations.Nullable;
import org.rocksdb.AbstractEventListener;
import org.rocksdb.BackgroundErrorReason;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/**
 * Makes a background write or sync that fails with ENOSPC as final as any other. RocksDB would
 * repeat it, and report nothing. Thread-safe.
 */
final class CompactionFailureListener extends AbstractEventListener {
  private volatile @Nullable Status failure;

  CompactionFailureListener() {
    super(EnabledEventCallback.ON_BACKGROUND_ERROR, EnabledEventCallback.ON_ERROR_RECOVERY_BEGIN);
  }

  @Override
  public void onBackgroundError(BackgroundErrorReason reason, Status error) {
    if (error.getSubCode() == Status.SubCode.NoSpace) {
      failure = error;
    }
  }

  @Override
  public boolean onErrorRecoveryBegin(BackgroundErrorReason reason, Status error) {
    return false;
  }

  void throwIfFailed() throws RocksDBException {
    Status error = failure;
    if (error != null) {
      throw new RocksDBException(error);
    }
  }
}
