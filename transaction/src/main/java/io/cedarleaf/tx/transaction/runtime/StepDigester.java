package io.cedarleaf.tx.transaction.runtime;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.Limits;
import io.cedarleaf.tx.api.proto.Operation;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.api.proto.Version;
import io.cedarleaf.tx.raft.memory.ScratchBuffer;
import io.cedarleaf.tx.storage.kv.Checksums;
import java.nio.ByteBuffer;
import java.security.DigestException;
import java.security.MessageDigest;
import org.agrona.DirectBuffer;

/** Computes step digests and commit fingerprints. Both are stored, so the encoding is fixed. */
public final class StepDigester {
  private static final int SHA256_BYTES = 32;
  private static final int MAX_RETAINED_BYTES = 64 << 10;
  private static final int HEADER_BYTES = 5 * Integer.BYTES + 4 * Long.BYTES;

  private final MessageDigest stepHash = Checksums.createSha256();
  private final MessageDigest listHash = Checksums.createSha256();
  private final ByteBuffer prefix = ByteBuffer.allocate(HEADER_BYTES + Limits.MAX_KEY_BYTES);
  private final ScratchBuffer encodedStep = new ScratchBuffer(MAX_RETAINED_BYTES);
  private final byte[] hash = new byte[SHA256_BYTES];

  public ByteString computeDigest(Step step) {

    int length = new StepWriter().writeStep(step, 0, encodedStep, 0);
    StepReader reader = new StepReader().wrap(encodedStep, 0, length);
    reader.next();
    ByteString digest = computeDigest(reader);
    encodedStep.trimCapacity();
    return digest;
  }

  /** Returns the digest of the current step, which must be in a byte array. */
  public ByteString computeDigest(StepReader step) {
    hashStep(step);
    return ByteString.copyFrom(hash, 0, Limits.DIGEST_BYTES);
  }

  /** Returns a digest of the digests of steps, never 0. They must be in a byte array. */
  public long computeFingerprint(StepReader steps) {
    while (steps.next()) {
      hashStep(steps);
      // mutation transaction-fingerprint-forms: insert `listHash.update((byte)
      // steps.getOperation().getNumber());`
      listHash.update(hash, 0, Limits.DIGEST_BYTES);
    }
    finishHash(listHash);
    return Longs.fromByteArray(hash) | 1;
  }

  /** Writes the step's digest to the start of hash. */
  private void hashStep(StepReader step) {
    DirectBuffer buffer = step.getBuffer();
    Operation operation = step.getOperation();
    if (operation == Operation.STAGED) {
      buffer.getBytes(step.getValueOffset(), hash, 0, Limits.DIGEST_BYTES);
      return;
    }
    prefix.position(HEADER_BYTES);
    int partitionOffset = step.getKey().getOffset() + Integer.BYTES;
    int partitionLength = appendKeyString(buffer, partitionOffset);
    int itemLength = appendKeyString(buffer, partitionOffset + partitionLength + 1);
    Version.KindCase condition = step.getConditionKind();
    long timestamp = step.getConditionTimestamp();
    prefix
        .rewind()
        .putInt(operation.getNumber())
        .putInt(partitionLength)
        .putInt(itemLength)
        .putInt(step.getValueLength())
        .putInt(condition.getNumber())
        .putLong(condition == Version.KindCase.TIMESTAMP ? timestamp : 0)
        .putLong(condition == Version.KindCase.ABSENT_SINCE ? timestamp : 0)
        .putLong(step.getDelta())
        .putLong(operation == Operation.CHECK_RANGE ? timestamp : 0);
    stepHash.update(prefix.array(), 0, HEADER_BYTES + partitionLength + itemLength);
    stepHash.update(
        buffer.byteArray(), buffer.wrapAdjustment() + step.getValueOffset(), step.getValueLength());
    // The header has the length of the value, so the parameters need none.
    stepHash.update(
        buffer.byteArray(),
        buffer.wrapAdjustment() + step.getParametersOffset(),
        step.getParametersLength());
    finishHash(stepHash);
  }

  /** Appends the UTF-8 form of a string of an {@link EncodedKey}, and returns its length. */
  private int appendKeyString(DirectBuffer buffer, int offset) {
    int length = 0;
    for (byte encoded = buffer.getByte(offset);
        encoded != 0;
        encoded = buffer.getByte(offset + length)) {
      prefix.put((byte) (encoded - 1));
      length++;
    }
    return length;
  }

  private void finishHash(MessageDigest digest) {
    try {
      digest.digest(hash, 0, SHA256_BYTES);
    } catch (DigestException exception) {
      throw new IllegalStateException(exception);
    }
  }
}
