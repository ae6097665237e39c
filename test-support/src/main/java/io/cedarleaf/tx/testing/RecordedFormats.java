package io.cedarleaf.tx.testing;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.opentest4j.AssertionFailedError;

/** The recorded bytes of one cluster version, in the directory formats. See docs/upgrades.md. */
public final class RecordedFormats {
  /** Asserts that the current code reads a recorded input correctly. */
  public interface InputCheck {
    void checkInput(byte[] input) throws Exception;
  }

  private static final String COMMAND = "tools/formats/record";
  private static final int BYTES_PER_LINE = 32;

  private final int version;
  private final Path directory;
  private final boolean isReleased;
  private final boolean isRecording;

  /** The working directory must be that of a module. */
  public RecordedFormats(int version) {
    this(Path.of(".."), version, Boolean.getBoolean("cedartx.recordFormats"));
  }

  /** A version is released once the project's version differs from the one that recorded it. */
  RecordedFormats(Path root, int version, boolean requestsRecording) {
    this.version = version;
    directory = root.resolve("formats/version-" + version);
    try {
      Matcher release =
          Pattern.compile("<version>(.+?)<").matcher(Files.readString(root.resolve("pom.xml")));
      String releaseName = release.results().findFirst().orElseThrow().group(1);
      Path releaseFile = directory.resolve("release.txt");
      if (requestsRecording && Files.notExists(releaseFile)) {
        Files.createDirectories(directory);
        Files.writeString(releaseFile, releaseName + "\n");
      }
      isReleased =
          Files.exists(releaseFile) && !Files.readString(releaseFile).strip().equals(releaseName);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    isRecording = requestsRecording && !isReleased;
  }

  /** Returns bytes in hexadecimal, in lines that start with label. */
  public static List<String> formatBytes(String label, byte[] bytes) {
    List<String> lines = new ArrayList<>();
    for (int offset = 0; offset == 0 || offset < bytes.length; offset += BYTES_PER_LINE) {
      int endOffset = Math.min(bytes.length, offset + BYTES_PER_LINE);
      lines.add((label + " " + HexFormat.of().formatHex(bytes, offset, endOffset)).strip());
    }
    return lines;
  }

  /** Asserts that the file name has exactly lines. */
  public void verifyOutput(String name, List<String> lines) throws IOException {
    if (isRecording) {
      Files.write(directory.resolve(name), lines);
    }
    List<String> expectedLines = readLines(name);
    if (!expectedLines.equals(lines)) {
      throw new AssertionFailedError(formatFailure(name, describeDifference(expectedLines, lines)));
    }
  }

  /** Asserts that lines include each line of the file name. */
  public void verifyRetained(String name, List<String> lines) throws IOException {
    List<String> missingLines = new ArrayList<>(readLines(name));
    missingLines.removeAll(lines);
    if (!missingLines.isEmpty()) {
      throw new AssertionFailedError(formatFailure(name, "missing: " + missingLines));
    }
  }

  /**
   * Runs check on the file name. A recording replaces that file with the result of generator only
   * if check fails, since a new input would differ after any change of timing.
   */
  public void verifyInput(String name, Callable<byte[]> generator, InputCheck check)
      throws Exception {
    Path file = directory.resolve(name);
    try {
      check.checkInput(Files.readAllBytes(file));
    } catch (Exception | AssertionError error) {
      if (!isRecording) {
        throw new AssertionFailedError(formatFailure(name, error.toString()), error);
      }
      check.checkInput(Files.readAllBytes(Files.write(file, generator.call())));
    }
  }

  private List<String> readLines(String name) throws IOException {
    Path file = directory.resolve(name);
    return Files.exists(file) ? Files.readAllLines(file) : List.of("(no recording)");
  }

  private static String describeDifference(List<String> expectedLines, List<String> lines) {
    return "recorded: %s; current: %s"
        .formatted(subtractLines(expectedLines, lines), subtractLines(lines, expectedLines));
  }

  private static List<String> subtractLines(List<String> lines, List<String> otherLines) {
    return lines.stream().filter(line -> !otherLines.contains(line)).limit(5).toList();
  }

  private String formatFailure(String name, String difference) {
    String remedy =
        isReleased
            ? "That version is released, so gate the change by the next one, and then run %s"
            : "That version is not released yet, so if the change is intended, run %s and commit the result";
    return "The format in formats/version-%d/%s has changed. %s. See 'Recorded formats' in docs/upgrades.md. %s"
        .formatted(version, name, remedy.formatted(COMMAND), difference);
  }
}
