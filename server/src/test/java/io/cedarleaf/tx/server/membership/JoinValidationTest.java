package io.cedarleaf.tx.server.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.api.proto.MembershipCommand;
import io.cedarleaf.tx.api.proto.NodeDescriptor;
import io.cedarleaf.tx.server.proto.CommandRequest;
import io.cedarleaf.tx.testing.DetectsMutation;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JoinValidationTest {
  private static final ClusterMap MAP =
      Placement.createMap("test", List.of(describeNode("founder").build()), 1);

  private final MapEditor editor = new MapEditor(MAP);

  @ParameterizedTest
  @ValueSource(
      strings = {"", "a", "a:0", "a:65536", "a:b", ":1", "[::1", "a b:1", "0.0.0.0:1", "a/b:1"})
  @DetectsMutation(
      name = "port-join-validation",
      rule = "A joining node is validated before it enters the map.")
  void refusesAMalformedAddress(String address) {
    assertThat(joinNode(describeNode("new").setPeerAddress(address))).contains("peer-address");
    assertThat(joinNode(describeNode("new").setClientAddress(address))).contains("client-address");
    assertThat(editor.getMap()).isEqualTo(MAP);
  }

  @Test
  void refusesABlankOrLongName() {
    for (String name : List.of("", " ", "a".repeat(261))) {
      assertThat(joinNode(describeNode("new").setZone(name))).contains("zone");
      assertThat(joinNode(describeNode("new").setMachineId(name))).contains("machine-id");
    }
    assertThat(editor.getMap()).isEqualTo(MAP);
  }

  @ParameterizedTest
  @ValueSource(strings = {"10.0.0.1", "[fe80::1%eth0]", "db-3.example.com", "compose_node_1"})
  void acceptsEachKindOfHost(String host) {
    assertThat(joinNode(describeNode(host))).isNull();
    assertThat(editor.getMap().getNodes(1).getPeerAddress()).isEqualTo(host + ":2");
  }

  private static NodeDescriptor.Builder describeNode(String host) {
    return NodeDescriptor.newBuilder()
        .setClientAddress(host + ":1")
        .setPeerAddress(host + ":2")
        .setMachineId(host)
        .setZone("default");
  }

  private String joinNode(NodeDescriptor.Builder node) {
    return new MembershipCommands(
            editor,
            new NodeHealth(new BitSet(), new BitSet()),
            new SpaceTracker(),
            new UpgradePlanner(_ -> true))
        .applyCommand(
            CommandRequest.newBuilder()
                .setCommand(MembershipCommand.newBuilder().setJoin(node))
                .setBaseVersion(MAP.getVersion())
                .build());
  }
}
