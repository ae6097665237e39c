package io.cedarleaf.tx.storage.blob;

import io.cedarleaf.tx.storage.file.UnreadableRangeException;
import java.io.IOException;

/** A blob file is missing, truncated, unreadable or fails a checksum. */
public final class CorruptBlobException extends IOException {
  private static final long serialVersionUID = 1;

  CorruptBlobException(int fileNumber, String problem) {
    super("blob file %s %s".formatted(BlobFile.formatName(fileNumber), problem));
  }

  CorruptBlobException(int fileNumber, UnreadableRangeException cause) {
    this(fileNumber, "is unreadable: " + cause.getMessage());
    initCause(cause);
  }
}
