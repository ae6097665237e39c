package io.cedarleaf.tx.testing;

import java.util.Random;

/** Creates values that the Java client compresses. */
public final class Texts {
  private static final String[] WORDS = {
    "membrane ",
    "protein ",
    "the ",
    "binds ",
    "enzyme ",
    "of ",
    "a ",
    "gradient ",
    "cell ",
    "across "
  };

  private Texts() {}

  /** Returns length ASCII characters, which compress to about a quarter. */
  public static String createText(long seed, int length) {
    var random = new Random(seed);
    var text = new StringBuilder();
    while (text.length() < length) {
      text.append(WORDS[random.nextInt(WORDS.length)]);
    }
    return text.substring(0, length);
  }
}
