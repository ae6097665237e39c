package io.cedarleaf.tx.storage.file;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;

/**
 * The kernel has failed a read of an open file, as it does for a bad sector. The JDK exposes no
 * errno, and its message depends on the locale, so the failed system call is the error's only code.
 */
public final class UnreadableRangeException extends IOException {
  private static final long serialVersionUID = 1;

  public UnreadableRangeException(long position, IOException cause) {
    super("cannot read at position=%d: %s".formatted(position, cause.getMessage()), cause);
  }

  /** Like {@link FileChannel#read(ByteBuffer, long)}, but classifies its errors. */
  public static int readChannel(FileChannel channel, ByteBuffer target, long position)
      throws IOException {
    try {
      return channel.read(target, position);
    } catch (ClosedChannelException closed) {
      throw closed;
    } catch (IOException error) {
      throw new UnreadableRangeException(position, error);
    }
  }
}
