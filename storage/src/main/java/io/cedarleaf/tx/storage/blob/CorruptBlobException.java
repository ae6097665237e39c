package io.cedarleaf.tx.storage.blob;

import java.io.IOException;

/** A blob file is missing, truncated or fails a checksum. */
public final class CorruptBlobException extends IOException {
  private static final long serialVersionUID = 1;

  CorruptBlobException(int fileNumber, String problem) {
    super("blob file %s %s".formatted(BlobFile.formatName(fileNumber), problem));
  }
}
