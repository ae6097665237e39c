package io.cedarleaf.tx.workload;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** Excerpts of a fixed corpus of study notes, which english-grammar.properties generates. */
final class EnglishText {
  /** Large enough that neighbouring values on a disk rarely have a passage in common. */
  private static final int CORPUS_BYTES = 4 << 20;

  private static final byte[] CORPUS = generateCorpus();

  private EnglishText() {}

  /** Fills the remainder of buffer with the text from a random offset. */
  static void fillBuffer(ByteBuffer buffer, RandomGenerator random) {
    buffer.put(CORPUS, random.nextInt(CORPUS.length - buffer.remaining()), buffer.remaining());
  }

  private static byte[] generateCorpus() {
    Map<String, List<String>> rules = loadRules();
    var random = new SplittableRandom(1);
    var text = new StringBuilder(CORPUS_BYTES);
    while (text.length() < CORPUS_BYTES) {
      int startIndex = text.length();
      expandTemplate("{sentence}", rules, random, text);
      text.setCharAt(startIndex, Character.toUpperCase(text.charAt(startIndex)));
      text.append(random.nextInt(5) == 0 ? "\n\n" : " ");
    }
    return text.toString().getBytes(US_ASCII);
  }

  private static void expandTemplate(
      String template,
      Map<String, List<String>> rules,
      RandomGenerator random,
      StringBuilder text) {
    int index = 0;
    for (int braceIndex; (braceIndex = template.indexOf('{', index)) >= 0; ) {
      text.append(template, index, braceIndex);
      index = template.indexOf('}', braceIndex) + 1;
      String name = template.substring(braceIndex + 1, index - 1);
      List<String> choices = requireNonNull(rules.get(name), name);
      expandTemplate(choices.get(random.nextInt(choices.size())), rules, random, text);
    }
    text.append(template, index, template.length());
  }

  private static Map<String, List<String>> loadRules() {
    var properties = new Properties();
    try (var input =
        Resources.getResource(EnglishText.class, "english-grammar.properties").openStream()) {
      properties.load(input);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    var rules = new HashMap<String, List<String>>();
    for (String name : properties.stringPropertyNames()) {
      rules.put(name, Splitter.on('|').trimResults().splitToList(properties.getProperty(name)));
    }
    return rules;
  }
}
