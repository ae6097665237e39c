package io.cedarleaf.tx.api;

import static io.cedarleaf.tx.api.InvalidRequestException.createInvalid;

import com.google.common.base.Utf8;

/** Checks that the strings of a request can be encoded as UTF-8. */
public final class Unicode {
  private Unicode() {}

  /** Throws {@link InvalidRequestException} if text has an unpaired surrogate. */
  public static void checkUnicode(String name, String text) {
    getEncodedLength(name, text);
  }

  /** Protobuf encodes an unpaired surrogate as "?", which would make distinct keys collide. */
  public static int getEncodedLength(String name, String text) {
    try {
      return Utf8.encodedLength(text);
    } catch (IllegalArgumentException exception) {
      throw createInvalid("%s is not valid Unicode: %s".formatted(name, exception.getMessage()));
    }
  }
}
