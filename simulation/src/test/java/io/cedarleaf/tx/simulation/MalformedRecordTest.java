package io.cedarleaf.tx.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.ShardMap;
import io.cedarleaf.tx.api.proto.MaintenanceRequest;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.ScanRequest;
import io.cedarleaf.tx.api.proto.StageRequest;
import io.cedarleaf.tx.raft.RaftMessage;
import io.cedarleaf.tx.raft.sbe.AppendRequestDecoder;
import io.cedarleaf.tx.raft.sbe.AppendResponseEncoder;
import io.cedarleaf.tx.raft.sbe.EntryKind;
import io.cedarleaf.tx.raft.sbe.HeaderDecoder;
import io.cedarleaf.tx.server.frame.FrameRecord;
import io.cedarleaf.tx.server.frame.RecordKind;
import io.cedarleaf.tx.testing.DetectsMutation;
import io.cedarleaf.tx.transaction.proto.Call;
import io.cedarleaf.tx.transaction.proto.StageBatch;
import io.cedarleaf.tx.transaction.rpc.TransactionMessage;
import io.cedarleaf.tx.transaction.sbe.CallHeaderEncoder;
import io.cedarleaf.tx.transaction.sbe.CommitCallEncoder;
import io.cedarleaf.tx.transaction.sbe.MessageType;
import io.cedarleaf.tx.transaction.sbe.ResolveCallEncoder;
import io.cedarleaf.tx.transaction.sbe.StepRecordEncoder;
import io.cedarleaf.tx.transaction.sbe.ValidateCallEncoder;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Records that no correct node sends. */
class MalformedRecordTest extends ScriptedTest {
  private static final String DROPPED = "malformed_record_dropped";

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "UNKNOWN")
  @DetectsMutation(
      name = "transport-malformed-record",
      rule = "A record that cannot be decoded is dropped before it is handled.")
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
  @DetectsMutation(
      name = "transport-invalid-call",
      rule = "A call that no shard handles is dropped.")
  void survivesADecodableMessageThatViolatesTheProtocol() {
    startCluster(3, 3);
    MessageRule scans =
        cluster
            .getNetwork()
            .holdMessages(
                Envelope.matching(
                    TransactionMessage.class, message -> message.getCall().getRequest().hasScan()));
    var scan = ScanRequest.newBuilder().setPartition(cluster.findPartition("p", 0));
    var _ = cluster.sendRequest(1, Request.newBuilder().setScan(scan).build());
    cluster.waitUntil("the scan is sent", () -> scans.getMatchCount() > 0);
    Envelope envelope = scans.getHeldMessages().getFirst();
    ByteString header = envelope.record().body().substring(0, TransactionMessage.BODY_OFFSET);
    List<Call.Builder> calls =
        List.of(
            Call.newBuilder(),
            Call.newBuilder().setStage(StageBatch.getDefaultInstance()),
            Call.newBuilder().setRequest(createRead(0)),
            Call.newBuilder()
                .setRequest(Request.newBuilder().setStage(StageRequest.getDefaultInstance())),
            Call.newBuilder()
                .setRequest(
                    Request.newBuilder().setMaintenance(MaintenanceRequest.getDefaultInstance())));
    calls.forEach(
        call -> deliverCopy(cluster, envelope, header.concat(call.build().toByteString())));

    assertThatCode(() -> cluster.runFor(SECOND)).doesNotThrowAnyException();
    assertThat(cluster.getEventCounts()).containsEntry(DROPPED, (long) calls.size());
  }

  @Test
  @DetectsMutation(
      name = "transport-invalid-header",
      rule = "A message is dropped unless its type fits its group and its direction.")
  void dropsAReplyForAGroupThatDoesNotExist() {
    assertDropped(
        isOfType(MessageType.VALIDATED),
        body -> new CallHeaderEncoder().wrap(body, 0).groupNumber(ShardMap.MAX_SHARD_COUNT + 1));
  }

  @Test
  void dropsACommitWithAWrongStepIndex() {
    int offset = TransactionMessage.BODY_OFFSET + CommitCallEncoder.BLOCK_LENGTH;
    assertDropped(
        isOfType(MessageType.COMMIT),
        body -> new StepRecordEncoder().wrap(body, offset).stepIndex(7));
  }

  @Test
  @DetectsMutation(
      name = "transport-invalid-step",
      rule = "A message with an invalid step is dropped.")
  void dropsAValidationWithAnUnknownOperation() {
    int offset = TransactionMessage.BODY_OFFSET + ValidateCallEncoder.BLOCK_LENGTH;
    assertDropped(
        isOfType(MessageType.VALIDATE),
        body -> new StepRecordEncoder().wrap(body, offset).operation((byte) 100));
  }

  @Test
  @DetectsMutation(
      name = "transport-invalid-resolution",
      rule = "No resolution below the minimum timestamp of its intent enters the log.")
  void dropsAResolutionBelowTheMinimumTimestampOfItsIntent() {
    assertDropped(
        isOfType(MessageType.RESOLVE),
        body ->
            new ResolveCallEncoder().wrap(body, TransactionMessage.BODY_OFFSET).commitTimestamp(1));
  }

  @Test
  @DetectsMutation(
      name = "transport-invalid-acknowledgment",
      rule = "A leader drops the acknowledgment of an entry that it lacks.")
  void dropsAnAcknowledgmentBeyondTheLog() {
    assertDropped(
        Envelope.matching(RaftMessage.class, RaftMessage::hasAppendResponse),
        body ->
            new AppendResponseEncoder().wrap(body, HeaderDecoder.BLOCK_LENGTH).matchIndex(1 << 20));
  }

  /** TransportTest covers an alteration after the sender has computed the checksums. */
  @Test
  void survivesALogEntryThatWasAlteredInItsSendersMemory() {
    assertDropped(
        hasDataEntry(),
        body -> {
          AppendRequestDecoder request = new RaftMessage().wrapBuffer(body).getAppendRequest();
          int length = request.entries().next().skipBody();
          // The first byte is the format version.
          body.putByte(request.limit() - length, (byte) 100);
        });
  }

  /** The entry stays applicable, so only its checksum reveals the change. */
  @Test
  void dropsALogEntryWithAnAlteredLastByte() {
    assertDropped(
        hasDataEntry(),
        body -> body.putByte(body.capacity() - 1, (byte) (body.getByte(body.capacity() - 1) ^ 1)));
  }

  private static Predicate<Envelope> hasDataEntry() {
    return Envelope.matching(
        RaftMessage.class,
        message ->
            message.getGroup() == 0
                && message.hasAppendRequest()
                && message.getAppendRequest().entries().hasNext()
                && message.getAppendRequest().entries().next().kind() == EntryKind.DATA);
  }

  /** Changes the first message that passes filter, during a commit across two shards. */
  private void assertDropped(Predicate<Envelope> filter, Consumer<MutableDirectBuffer> change) {
    startCluster(3, 3);
    MessageRule rule = cluster.getNetwork().holdMessages(filter);
    var response = cluster.sendRequest(2, createCommit(0, createAdd(1).getCommit().getSteps(0)));
    cluster.waitUntil("a message passes the filter", () -> rule.getMatchCount() > 0);
    rule.stop();

    deliverChangedCopy(cluster, rule.getHeldMessages().getFirst(), change);

    assertThatCode(() -> cluster.runFor(SECOND)).doesNotThrowAnyException();
    assertThat(cluster.getEventCounts()).containsEntry(DROPPED, 1L);
    assertCommitted(cluster.waitFor(response));
  }

  private static Predicate<Envelope> isOfType(MessageType type) {
    return Envelope.matching(TransactionMessage.class, message -> message.hasType(type));
  }

  private static void deliverChangedCopy(
      SimulatedCluster target, Envelope envelope, Consumer<MutableDirectBuffer> change) {
    byte[] body = envelope.record().body().toByteArray();
    change.accept(new UnsafeBuffer(body));
    deliverCopy(target, envelope, ByteString.copyFrom(body));
  }

  private static void deliverCopy(SimulatedCluster target, Envelope envelope, ByteString body) {
    var record = new FrameRecord(envelope.record().kind(), envelope.record().target(), body);
    target
        .getNetwork()
        .deliverSoon(new Envelope(envelope.sourceId(), envelope.targetId(), body, record));
  }
}
