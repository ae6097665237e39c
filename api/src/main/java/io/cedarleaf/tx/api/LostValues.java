package io.cedarleaf.tx.api;

import com.google.protobuf.TextFormat;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.Refusal;
import io.cedarleaf.tx.api.proto.RefusalCode;

/** Describes values that were damaged beyond repair. */
public final class LostValues {
  private LostValues() {}

  /** Escapes all but printable ASCII, so the result is safe for a terminal. */
  public static String formatKey(Key key) {
    return "partition=\"%s\" item=\"%s\""
        .formatted(
            TextFormat.escapeBytes(key.getPartitionBytes()),
            TextFormat.escapeBytes(key.getItemBytes()));
  }

  public static Refusal createRefusal(Key key) {
    return Refusal.newBuilder()
        .setCode(RefusalCode.VALUE_LOST)
        .setMessage(
            "a value of %s was damaged and is lost; overwrite or delete that key"
                .formatted(formatKey(key)))
        .build();
  }
}
