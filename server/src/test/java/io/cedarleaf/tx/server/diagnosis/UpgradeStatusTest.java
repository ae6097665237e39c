package io.cedarleaf.tx.server.diagnosis;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.api.proto.MemberState;
import io.cedarleaf.tx.api.proto.NodeStatus;
import io.cedarleaf.tx.server.membership.Upgrades;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

class UpgradeStatusTest {
  private final ClusterMap.Builder map = ClusterMap.newBuilder();
  private final Map<Integer, NodeStatus> statuses = new HashMap<>();

  UpgradeStatusTest() {
    for (int nodeId = 0; nodeId < 3; nodeId++) {
      map.addNodesBuilder().setNodeId(nodeId);
      putStatus(nodeId, /* maxVersion= */ 1, /* fileVersion= */ 1, /* oldestVersion= */ 1);
    }
    map.addNodesBuilder().setNodeId(3).setState(MemberState.DECOMMISSIONED);
  }

  @Test
  void namesNoBlockerWithoutAnUpgrade() {
    statuses.remove(2);

    assertThat(createStatus().formatText()).isEqualTo("1");
    assertThat(createStatus().blockingNodeIds()).isEmpty();
  }

  @Test
  void namesTheNodesThatBlockEachPhase() {
    putStatus(0, /* maxVersion= */ 2, /* fileVersion= */ 2, /* oldestVersion= */ 2);
    assertThat(createStatus().formatText())
        .isEqualTo("1; upgrading to 2, waiting for nodes [1, 2]");
    assertThat(createStatus().releases())
        .extracting(UpgradeStatus.ReleaseSummary::formatText)
        .containsExactly(
            "r1 on nodes [1, 2], with cluster version 1",
            "r2 on nodes [0], with cluster versions 1 to 2");

    putStatus(1, /* maxVersion= */ 2, /* fileVersion= */ 2, /* oldestVersion= */ 1);
    putStatus(2, /* maxVersion= */ 2, /* fileVersion= */ 1, /* oldestVersion= */ 1);
    assertThat(createStatus().formatText()).contains("upgrade finalize' enables 2");

    map.getVersionsBuilder().setPrepared(2);
    assertThat(createStatus().formatText()).isEqualTo("1; activating 2, waiting for nodes [2]");

    map.getVersionsBuilder().setActive(2);
    assertThat(createStatus().formatText())
        .isEqualTo("2; removing the data of 1, waiting for nodes [1, 2]");

    map.getVersionsBuilder().setCompleted(2);
    assertThat(createStatus().formatText()).isEqualTo("2");
  }

  private void putStatus(int nodeId, int maxVersion, int fileVersion, int oldestVersion) {
    var status = NodeStatus.newBuilder().setReleaseName("r" + maxVersion);
    status
        .getVersionStatusBuilder()
        .setSupported(Upgrades.createRange(1, maxVersion))
        .setFileVersion(fileVersion)
        .setOldestVersion(oldestVersion);
    statuses.put(nodeId, status.build());
  }

  private UpgradeStatus createStatus() {
    return UpgradeStatus.create(map.build(), statuses);
  }
}
