package io.cedarleaf.tx.server.loop.context;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.api.proto.VersionStatus;
import io.cedarleaf.tx.testing.DetectsMutation;
import org.junit.jupiter.api.Test;

class LoopVersionsTest {
  @Test
  @DetectsMutation(
      name = "upgrade-all-loops",
      rule = "A node reports the lowest versions of its loops.")
  void reportsTheLowestVersionsOnceEveryLoopHasAStatus() {
    var versions = new LoopVersions();
    var first =
        new LoopIdentity(
            /* nodeId= */ 0, /* loopIndex= */ 0, /* loopCount= */ 2, /* incarnation= */ 1);
    var second =
        new LoopIdentity(
            /* nodeId= */ 0, /* loopIndex= */ 1, /* loopCount= */ 2, /* incarnation= */ 1);
    VersionStatus behind = VersionStatus.newBuilder().setFileVersion(1).setOldestVersion(1).build();

    versions.putStatus(
        first, VersionStatus.newBuilder().setFileVersion(2).setOldestVersion(2).build());
    assertThat(versions.findNodeStatus(first)).isEmpty();

    versions.putStatus(second, behind);
    assertThat(versions.findNodeStatus(first)).contains(behind);
  }
}
