package io.cedarleaf.tx.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class VersionsTest {
  @ParameterizedTest
  @ValueSource(
      strings = {"absent", "any", "1", "9223372036854775807", "absent@4096", "absent@4096:cluster"})
  void formatsWhatItParses(String text) {
    assertThat(Versions.formatVersion(Versions.parseVersion("version", text))).isEqualTo(text);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "0",
        "-1",
        "1.5",
        " 1",
        "ANY",
        "absent@",
        "absent@1:",
        "absent@:a",
        "1:a",
        "9223372036854775808"
      })
  void refusesOtherText(String text) {
    assertThatThrownBy(() -> Versions.parseVersion("version", text))
        .isInstanceOf(InvalidRequestException.class)
        .hasMessageStartingWith("version is \"" + text + "\"");
  }
}
