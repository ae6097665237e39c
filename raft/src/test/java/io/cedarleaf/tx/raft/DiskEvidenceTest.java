package io.cedarleaf.tx.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.raft.DiskEvidence.Decision;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Every combination of evidence against every decision, as in docs/replication.md. */
final class DiskEvidenceTest {
  /** The decisions that the evidence permits are a prefix of this list. */
  private static final List<Decision> DECISIONS =
      List.of(
          Decision.OPERATOR_TRUST,
          Decision.RELOCATED_QUORUM,
          Decision.ALL_MEMBER_QUORUM,
          Decision.ALL_VOTER_QUORUM,
          Decision.AUTOMATIC_TRUST,
          Decision.PARTIAL_QUORUM);

  @ParameterizedTest
  @CsvSource({
    "true,  true,  true,  false, 0",
    "true,  false, true,  false, 0",
    "true,  false, false, false, 0",
    "true,  true,  true,  true,  0",
    "true,  false, true,  true,  0",
    "true,  false, false, true,  0",
    "false, true,  true,  false, 2",
    "false, false, true,  false, 3",
    "false, false, false, false, 5",
    "false, true,  true,  true,  6",
    "false, false, true,  true,  6",
    "false, false, false, true,  6"
  })
  void permitsOnlyTheListedDecisions(
      boolean isLost,
      boolean isRelocated,
      boolean isUnverified,
      boolean isTrustedOrAdmitted,
      int permittedCount) {
    DiskEvidence evidence =
        DiskEvidence.derive(isLost, isRelocated, isUnverified, isTrustedOrAdmitted);
    assertThat(Arrays.stream(Decision.values()).filter(evidence::permits))
        .containsExactlyInAnyOrderElementsOf(DECISIONS.subList(0, permittedCount));
  }
}
