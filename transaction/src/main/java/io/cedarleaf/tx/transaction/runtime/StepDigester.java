package io.cedarleaf.tx.transaction.runtime;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.InvalidRequestException;
import io.cedarleaf.tx.api.Limits;
import io.cedarleaf.tx.api.ValueEnvelope;
import io.cedarleaf.tx.api.proto.Operation;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.api.proto.Version;
import io.cedarleaf.tx.api.wire.ByteRange;
import io.cedarleaf.tx.api.wire.CommitView;
import io.cedarleaf.tx.api.wire.StepView;
import io.cedarleaf.tx.api.wire.ViewList;
import io.cedarleaf.tx.storage.kv.Checksums;
import java.nio.ByteBuffer;
import java.security.DigestException;
import java.security.MessageDigest;

/**
 * Computes step digests and commit fingerprints. Both are stored, so the encoding is fixed. They
 * cover the plain values, so that a resend is the same request with or without compression.
 */
public final class StepDigester {
  private static final int SHA256_BYTES = 32;
  private static final int SCRATCH_BYTES = 32 << 10;
  private static final int HEADER_BYTES = 5 * Integer.BYTES + 4 * Long.BYTES;

  private final MessageDigest stepHash = Checksums.createSha256();
  private final MessageDigest listHash = Checksums.createSha256();
  private final ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
  private final byte[] hash = new byte[SHA256_BYTES];
  private final byte[] storedScratch = new byte[SCRATCH_BYTES];
  private final byte[] plainScratch = new byte[SCRATCH_BYTES];

  /** A malformed envelope counts as a plain value, so a damaged step has another digest. */
  public ByteString computeDigest(Step step) {
    if (step.getOperation() == Operation.STAGED) {
      return step.getDigest();
    }
    // A view needs a serialized copy, so the value bypasses it.
    StepView fields = StepView.copyOf(step.toBuilder().clearValue().build());
    ByteString value = step.getValue();
    byte[] array = selectArray(storedScratch, value.size());
    value.copyTo(array, 0);
    try {
      hashStoredStep(fields, array, 0, value.size());
    } catch (InvalidRequestException _) {
      hashPlainStep(fields, array, 0, value.size());
    }
    return ByteString.copyFrom(hash, 0, Limits.DIGEST_BYTES);
  }

  /**
   * Returns a digest of the digests of the steps, never 0. commit need not be valid. Throws {@link
   * InvalidRequestException} if it has a malformed envelope.
   */
  public long computeFingerprint(CommitView commit) {
    listHash.reset();
    ViewList<StepView> steps = commit.getSteps();
    for (int index = 0; index < steps.getDecodedCount(); index++) {
      StepView step = steps.get(index);
      // mutation transaction-fingerprint-forms: insert `listHash.update((byte)
      // step.getOperationValue());`
      if (step.getOperation() == Operation.STAGED) {
        updateHash(listHash, step.getDigest());
      } else {
        hashStep(step);
        listHash.update(hash, 0, Limits.DIGEST_BYTES);
      }
    }
    finishHash(listHash);
    return Longs.fromByteArray(hash) | 1;
  }

  /** Throws {@link InvalidRequestException} if step has a malformed envelope. */
  public void hashStep(StepView step) {
    ByteRange value = step.getValue();
    hashStoredStep(step, value.getArray(), value.getOffset(), value.getLength());
  }

  private static byte[] selectArray(byte[] scratch, int sizeBytes) {
    return sizeBytes <= scratch.length ? scratch : new byte[sizeBytes];
  }

  private void hashStoredStep(StepView step, byte[] value, int offset, int length) {
    // mutation envelope-fingerprint: replace condition with `false`
    if (step.getOperation() == Operation.PUT && ValueEnvelope.isEnvelope(value, offset, length)) {
      int plainSize = ValueEnvelope.validateHeader(value, offset, length);
      byte[] plain = selectArray(plainScratch, plainSize);
      ValueEnvelope.decodeEnvelope(value, offset, length, plain);
      hashPlainStep(step, plain, 0, plainSize);
    } else {
      hashPlainStep(step, value, offset, length);
    }
  }

  /** Writes the step's digest to the start of hash. */
  private void hashPlainStep(StepView step, byte[] value, int offset, int length) {
    Version.KindCase condition = step.getExpectedVersion().getKindCase();
    long timestamp = step.getConditionTimestamp();
    header
        .rewind()
        .putInt(step.getOperationValue())
        .putInt(step.getKey().getPartition().getLength())
        .putInt(step.getKey().getItem().getLength())
        .putInt(length)
        .putInt(condition.getNumber())
        .putLong(condition == Version.KindCase.TIMESTAMP ? timestamp : 0)
        .putLong(condition == Version.KindCase.ABSENT_SINCE ? timestamp : 0)
        .putLong(step.getDelta())
        .putLong(step.getOperation() == Operation.CHECK_RANGE ? timestamp : 0);
    stepHash.update(header.array());
    updateHash(stepHash, step.getKey().getPartition());
    updateHash(stepHash, step.getKey().getItem());
    stepHash.update(value, offset, length);
    // The header has the length of the value, so the parameters need none.
    Step parameters = step.decodeParameters();
    if (parameters.getSerializedSize() > 0) {
      stepHash.update(parameters.toByteArray());
    }
    finishHash(stepHash);
  }

  private static void updateHash(MessageDigest digest, ByteRange bytes) {
    digest.update(bytes.getArray(), bytes.getOffset(), bytes.getLength());
  }

  private void finishHash(MessageDigest digest) {
    try {
      digest.digest(hash, 0, SHA256_BYTES);
    } catch (DigestException exception) {
      throw new IllegalStateException(exception);
    }
  }
}
