package io.cedarleaf.tx.storage.os;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import com.google.common.base.Throwables;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.regex.Pattern;

/** Recognizes ENOSPC and EDQUOT, which the JDK and RocksDB report only by their localized text. */
public final class NoSpaceErrors {
  private static final int ENOSPC = 28;
  private static final int EDQUOT = 122;
  private static final int MAX_TEXT_BYTES = 1024;
  private static final Pattern ROCKSDB_SYNC = Pattern.compile("[Ww]hile (fdatasync|fsync|sync_)");

  private NoSpaceErrors() {}

  /**
   * Returns whether error comes from a write, or a change of a directory, that had no space. A
   * failed sync does not count: the page cache may then have data that the disk lacks.
   */
  public static boolean isRefusedWrite(Throwable error) {
    if (!CLibrary.IS_LINUX_64) {
      return false;
    }
    Throwable cause = Throwables.getRootCause(error);
    String message = String.valueOf(cause.getMessage());
    boolean isSync =
        ROCKSDB_SYNC.matcher(message).find()
            || Arrays.stream(cause.getStackTrace())
                .anyMatch(frame -> frame.getMethodName().equals("force"));
    return !isSync
        && (message.contains(getErrorText(ENOSPC)) || message.contains(getErrorText(EDQUOT)));
  }

  @SuppressWarnings("restricted") // strerror returns a string that ends with a zero byte.
  private static String getErrorText(int errorNumber) {
    try {
      var text =
          (MemorySegment)
              CLibrary.linkFunction("strerror", FunctionDescriptor.of(ADDRESS, JAVA_INT))
                  .invokeExact(errorNumber);
      return text.reinterpret(MAX_TEXT_BYTES).getString(0);
    } catch (Throwable error) {
      throw new IllegalStateException("cannot call strerror for errno=" + errorNumber, error);
    }
  }
}
