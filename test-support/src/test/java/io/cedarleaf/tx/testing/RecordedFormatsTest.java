package io.cedarleaf.tx.testing;

import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RecordedFormatsTest {
  @TempDir private Path root;

  @Test
  void recordsAChangeOnlyWhileItsVersionIsUnreleased() throws IOException {
    setProjectVersion("0.8.0");
    verifyLine("first", /* requestsRecording= */ true);
    assertRefused("second", /* requestsRecording= */ false, "run tools/formats/record and commit");
    verifyLine("second", /* requestsRecording= */ true);

    setProjectVersion("0.9.0");
    assertRefused("third", /* requestsRecording= */ true, "That version is released");
    verifyLine("second", /* requestsRecording= */ false);
    var formats = new RecordedFormats(root, 1, /* requestsRecording= */ true);
    formats.verifyRetained("sample.txt", List.of("second", "third"));
    assertThrows(
        AssertionError.class, () -> formats.verifyRetained("sample.txt", List.of("third")));
    assertThrows(
        AssertionError.class,
        () -> formats.verifyInput("input.bin", () -> new byte[1], input -> {}));
  }

  private void setProjectVersion(String version) throws IOException {
    Files.writeString(root.resolve("pom.xml"), "<version>" + version + "</version>");
  }

  private void verifyLine(String line, boolean requestsRecording) throws IOException {
    new RecordedFormats(root, 1, requestsRecording).verifyOutput("sample.txt", List.of(line));
  }

  private void assertRefused(String line, boolean requestsRecording, String expectedMessage) {
    String message =
        assertThrows(AssertionError.class, () -> verifyLine(line, requestsRecording)).getMessage();
    assertTrue(message.contains(expectedMessage), message);
  }
}
