package io.cedarleaf.tx.transaction.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.Limits;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.Operation;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.api.proto.Version;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.List;
import java.util.UUID;

/** Computes step digests and commit fingerprints. Both are stored, so the encoding is fixed. */
public final class StepDigester {
  private final MessageDigest sha256;
  private final ByteBuffer header = ByteBuffer.allocate(6 * Integer.BYTES + 4 * Long.BYTES);

  public StepDigester() {
    try {
      sha256 = MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException exception) {
      throw new IllegalStateException(exception);
    }
  }

  public ByteString computeDigest(Step step) {
    if (step.getOperation() == Operation.STAGED) {
      return step.getDigest();
    }
    byte[] partition = step.getKey().getPartition().getBytes(UTF_8);
    byte[] item = step.getKey().getItem().getBytes(UTF_8);
    Version expected = step.getExpectedVersion();
    header.clear().putInt(step.getOperationValue()).putInt(partition.length).putInt(item.length);
    header.putInt(step.getValue().size()).putInt(expected.getKindCase().getNumber());
    header.putLong(expected.getTimestamp()).putLong(expected.getAbsentSince());
    header.putLong(step.getDelta()).putLong(step.getSnapshot());
    sha256.update(header.flip());
    sha256.update(partition);
    sha256.update(item);
    sha256.update(step.getValue().asReadOnlyByteBuffer());
    return ByteString.copyFrom(sha256.digest(), 0, Limits.DIGEST_BYTES);
  }

  /** Returns 128 bits that identify key. They are never stored. */
  public UUID computeKeyDigest(Key key) {
    byte[] partition = key.getPartition().getBytes(UTF_8);
    sha256.update(header.clear().putInt(partition.length).flip());
    sha256.update(partition);
    ByteBuffer digest = ByteBuffer.wrap(sha256.digest(key.getItem().getBytes(UTF_8)));
    return new UUID(digest.getLong(), digest.getLong());
  }

  /** Returns a digest of the digests, never 0. */
  public long computeFingerprint(List<ByteString> digests) {
    for (ByteString digest : digests) {
      sha256.update(digest.asReadOnlyByteBuffer());
    }
    return ByteBuffer.wrap(sha256.digest()).getLong() | 1;
  }
}
