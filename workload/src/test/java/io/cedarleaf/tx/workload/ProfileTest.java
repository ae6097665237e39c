package io.cedarleaf.tx.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import com.google.protobuf.ByteString;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.zip.DeflaterOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProfileTest {
  private static final int SAMPLE_COUNT = 200_000;

  @ParameterizedTest
  @CsvSource({
    "uniform, 0, 0",
    "zipf, 0, 0.078",
    "viral, 0, 0.068",
    "viral, 99999, 0.125",
    "cedarleaf, 99999, 0.125",
    "hot-counter, 99999, 1"
  })
  void distributesSavesOverCounters(String name, int counterIndex, double expectedFraction) {
    Profile profile = Profile.parseProfile(name);
    var random = new SplittableRandom(1);
    double hitCount =
        IntStream.range(0, SAMPLE_COUNT)
            .filter(_ -> profile.sampleCounterIndex(random) == counterIndex)
            .count();

    assertThat(hitCount / SAMPLE_COUNT).isCloseTo(expectedFraction, within(0.003));
  }

  @Test
  void generatesLongTailedNotesWithMeanOf2KiB() {
    var dataSet = new DataSet(new WorkloadOptions(Profile.CEDARLEAF));
    var sizes =
        IntStream.range(0, SAMPLE_COUNT)
            .map(index -> dataSet.generateNote(index % 100, index).size())
            .summaryStatistics();

    assertThat(sizes.getAverage()).isCloseTo(2_048, within(30.0));
    assertThat(sizes.getMax()).isGreaterThan(32 << 10);
  }

  @Test
  void generatesIncompressibleNotes() throws IOException {
    var dataSet = new DataSet(new WorkloadOptions(Profile.UNIFORM));
    var compressed = new ByteArrayOutputStream();
    try (var output = new DeflaterOutputStream(compressed)) {
      for (int index = 0; index < 1_000; index++) {
        dataSet.generateNote(index % 10, index).writeTo(output);
      }
    }

    assertThat(compressed.size()).isGreaterThan(1_000 * 1_000);
  }

  @Test
  void generatesTextNotesThatCompressToAboutHalf() throws IOException {
    var options = new WorkloadOptions(Profile.CEDARLEAF_TEXT);
    var dataSet = new DataSet(options);
    var compressed = new ByteArrayOutputStream();
    double sizeBytes = 0;
    for (int index = 0; index < 1_000; index++) {
      ByteString note = dataSet.generateNote(index % 10, index);
      assertThat(note).isEqualTo(new DataSet(options).generateNote(index % 10, index));
      assertThat(DataSet.parseSaveIndex(note)).isEqualTo(index);
      assertThat(note.substring(8).toStringUtf8()).matches("[A-Za-z0-9 .,;:?'\"()\n-]+");
      sizeBytes += note.size();
      try (var output = new DeflaterOutputStream(compressed)) {
        note.writeTo(output);
      }
    }

    assertThat(compressed.size() / sizeBytes).isBetween(0.45, 0.55);
  }

  @Test
  void refusesInvalidOptionsByName() {
    assertThatThrownBy(() -> Profile.parseProfile("hot")).hasMessageContaining("hot-counter");
    assertThatThrownBy(() -> new WorkloadOptions(Profile.ZIPF).setRate(0))
        .hasMessage("rate is 0; expected 1 to 1000000");
    assertThatThrownBy(new WorkloadOptions(Profile.ZIPF)::validateOptions)
        .hasMessageContaining("exactly one of rate and concurrency");
    assertThatThrownBy(
            new WorkloadOptions(Profile.CONTENDED).setRate(1).setReadRate(1)::validateOptions)
        .hasMessageContaining("contended takes a concurrency");
    assertThatThrownBy(
            new WorkloadOptions(Profile.ZIPF).setRate(1).setGenerator(0, 2)::validateOptions)
        .hasMessageContaining("needs a run ID and a result file");
  }
}
