package io.cedarleaf.tx.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.cedarleaf.tx.api.proto.TransactionId;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.UUID;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;

/** Creates, parses and formats transaction IDs. */
public final class TransactionIds {
  /** Unsigned order, which is the order of log entries that share a commit timestamp. */
  public static final Comparator<TransactionId> ORDER =
      (left, right) ->
          left.getHigh() != right.getHigh()
              ? Long.compareUnsigned(left.getHigh(), right.getHigh())
              : Long.compareUnsigned(left.getLow(), right.getLow());

  private static final Pattern UUID_PATTERN =
      Pattern.compile("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");

  /** In an expiry's ID, these replace the 58 random bits. */
  private static final long EXPIRY_HIGH_BITS = 0x7E5E;

  private static final long EXPIRY_LOW_BITS = 0xBE5E_BE5E_BE5E_0000L;

  private TransactionIds() {}

  /** Returns a version 7 UUID, with 58 random bits, whose home is the shard of partition. */
  public static TransactionId generateId(
      String partition, long epochMillis, RandomGenerator random) {
    long high = epochMillis << 16 | 0x7000 | random.nextInt(0x1000);
    long low = (random.nextLong() >>> 2 | Long.MIN_VALUE) & ~0xFFFFL;
    return placeId(partition, high, low);
  }

  /** Returns the ID of a transaction that deletes expired values on the shard of partition. */
  public static TransactionId createExpiryId(String partition, long epochMillis) {
    return placeId(partition, epochMillis << 16 | EXPIRY_HIGH_BITS, EXPIRY_LOW_BITS);
  }

  public static boolean isExpiryId(TransactionId id) {
    return (id.getHigh() & 0xFFFF) == EXPIRY_HIGH_BITS
        && (id.getLow() & ~0xFFFFL) == EXPIRY_LOW_BITS;
  }

  /** Sets the last 16 bits of low, so that the ID has the slot of partition. */
  private static TransactionId placeId(String partition, long high, long low) {
    int offset = Sharding.getSlot(partition) - Sharding.getSlot(createId(high, low));
    return createId(high, low | (offset & 0xFFFF));
  }

  /** Uses a UUID as it is and hashes any other text. */
  public static TransactionId parseId(String text) {
    Unicode.checkUnicode("transaction ID", text);
    byte[] bytes = text.getBytes(UTF_8);
    if (bytes.length == 0) {
      throw InvalidRequestException.createInvalid("transaction ID must not be empty");
    }
    Limits.checkLimit("transaction ID size in bytes", bytes.length, Limits.MAX_ID_BYTES);
    if (UUID_PATTERN.matcher(text).matches()) {
      UUID uuid = UUID.fromString(text);
      return createId(uuid.getMostSignificantBits(), uuid.getLeastSignificantBits());
    }
    ByteBuffer hash = ByteBuffer.wrap(Hashing.sha256().hashBytes(bytes).asBytes());
    // Marks the ID as a version 8 UUID, so that it is never taken for one with a creation time.
    return createId((hash.getLong() & ~0xF000L) | 0x8000, hash.getLong());
  }

  /** Returns whether id is a version 7 UUID whose creation time is before epochMillis. */
  public static boolean isCreatedBefore(long idHigh, long idLow, long epochMillis) {
    return idHigh >>> 16 < epochMillis && (idHigh & 0xF000) == 0x7000 && idLow >>> 62 == 2;
  }

  public static String formatId(TransactionId id) {
    return new UUID(id.getHigh(), id.getLow()).toString();
  }

  public static TransactionId createId(long high, long low) {
    return TransactionId.newBuilder().setHigh(high).setLow(low).build();
  }
}
