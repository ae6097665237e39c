package io.cedarleaf.tx.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.ScanRequest;
import io.cedarleaf.tx.server.transport.FrameRecord;
import io.cedarleaf.tx.server.transport.RecordKind;
import io.cedarleaf.tx.testing.KnownBug;
import io.cedarleaf.tx.transaction.proto.Call;
import io.cedarleaf.tx.transaction.rpc.TransactionMessage;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Records that no correct node sends. */
class MalformedRecordTest extends ScriptedTest {
  private static final String DROPPED = "malformed_record_dropped";

  @ParameterizedTest
  @EnumSource(RecordKind.class)
  void dropsARecordThatCannotBeDecoded(RecordKind kind) {
    startCluster(3, 3);
    ByteString body = ByteString.fromHex("ff".repeat(100));
    cluster.getNetwork().deliverSoon(new Envelope(1, 0, body, new FrameRecord(kind, 0, body)));

    assertThatCode(() -> cluster.runFor(SECOND)).doesNotThrowAnyException();
    assertThat(cluster.getEventCounts()).containsEntry(DROPPED, 1L);
    commitAdd(0);
  }

  @Test
  void dropsEachTruncatedMessageOfACommitAndARead() {
    startCluster(3, 3);
    MessageRule copies = cluster.getNetwork().copyMessages(envelope -> envelope.record() != null);
    assertCommitted(
        cluster.waitFor(
            cluster.sendRequest(2, createCommit(0, createAdd(1).getCommit().getSteps(0)))));
    cluster.waitFor(cluster.sendRequest(2, createRead(1)));
    copies.stop();
    assertThat(cluster.getEventCounts()).containsEntry(DROPPED, 0L);

    List<Envelope> envelopes =
        copies.getHeldMessages().stream()
            .filter(
                envelope ->
                    List.of(RecordKind.RAFT, RecordKind.TRANSACTION)
                        .contains(envelope.record().kind()))
            .toList();
    assertThat(envelopes).hasSizeGreaterThan(10);
    for (Envelope envelope : envelopes) {
      ByteString body = envelope.record().body();
      deliverCopy(cluster, envelope, body.substring(0, body.size() - 1));
    }
    assertThatCode(() -> cluster.runFor(SECOND)).doesNotThrowAnyException();
    assertThat(cluster.getEventCounts()).containsEntry(DROPPED, (long) envelopes.size());
  }

  @Test
  void survivesADecodableMessageThatViolatesTheProtocol() {
    startCluster(3, 3);
    // A halt would fail the check of the first cluster's history.
    var other = new SimulatedCluster(cluster.getConfig(), 1);
    other.waitUntilReady();
    other.moveLeader(0, 0);
    MessageRule scans =
        other
            .getNetwork()
            .holdMessages(
                Envelope.matching(
                    TransactionMessage.class, message -> message.getCall().getRequest().hasScan()));
    var scan = ScanRequest.newBuilder().setPartition(other.findPartition("p", 0));
    var _ = other.sendRequest(1, Request.newBuilder().setScan(scan).build());
    other.waitUntil("the scan is sent", () -> scans.getMatchCount() > 0);
    Envelope envelope = scans.getHeldMessages().getFirst();
    ByteString header = envelope.record().body().substring(0, TransactionMessage.BODY_OFFSET);
    deliverCopy(other, envelope, header.concat(Call.getDefaultInstance().toByteString()));

    KnownBug.expectFailure(
        "X14",
        "a shard got a call of type BODY_NOT_SET",
        () -> assertThatCode(() -> other.runFor(SECOND)).doesNotThrowAnyException());
  }

  private static void deliverCopy(SimulatedCluster target, Envelope envelope, ByteString body) {
    var record = new FrameRecord(envelope.record().kind(), envelope.record().target(), body);
    target
        .getNetwork()
        .deliverSoon(new Envelope(envelope.sourceId(), envelope.targetId(), body, record));
  }
}
