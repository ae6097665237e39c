package io.cedarleaf.tx.transaction.rpc;

import static com.google.common.base.Preconditions.checkArgument;

import io.cedarleaf.tx.api.Limits;
import io.cedarleaf.tx.api.ShardMap;
import io.cedarleaf.tx.api.StepType;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.proto.MaintenanceRequest;
import io.cedarleaf.tx.api.proto.Operation;
import io.cedarleaf.tx.api.proto.ReadResult;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.raft.memory.BufferViews;
import io.cedarleaf.tx.transaction.proto.Call;
import io.cedarleaf.tx.transaction.proto.FeedCall;
import io.cedarleaf.tx.transaction.runtime.KeyListReader;
import io.cedarleaf.tx.transaction.runtime.StepReader;
import io.cedarleaf.tx.transaction.sbe.CommitCallDecoder;
import io.cedarleaf.tx.transaction.sbe.CommittedReplyDecoder;
import io.cedarleaf.tx.transaction.sbe.ReadCallDecoder;
import io.cedarleaf.tx.transaction.sbe.RelayReplyDecoder;
import io.cedarleaf.tx.transaction.sbe.ResolveCallDecoder;
import io.cedarleaf.tx.transaction.sbe.SettleCallDecoder;
import io.cedarleaf.tx.transaction.sbe.SettledReplyDecoder;
import io.cedarleaf.tx.transaction.sbe.TimestampCallDecoder;
import io.cedarleaf.tx.transaction.sbe.TimestampReplyDecoder;
import io.cedarleaf.tx.transaction.sbe.ValidateCallDecoder;
import io.cedarleaf.tx.transaction.sbe.ValidatedReplyDecoder;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** Checks the rules of a message from another node that hold in every state of its receiver. */
public final class MessageStructure {
  private static final int OFFSET = TransactionMessage.BODY_OFFSET;

  private final TimestampReplyDecoder timestampReply = new TimestampReplyDecoder();
  private final SettleCallDecoder settleCall = new SettleCallDecoder();
  private final SettledReplyDecoder settledReply = new SettledReplyDecoder();
  private final ReadCallDecoder readCall = new ReadCallDecoder();
  private final StepReader steps = new StepReader();
  private final UnsafeBuffer keyList = BufferViews.createView();
  private final KeyListReader keys = new KeyListReader();
  private final WireValidator readResult = new WireValidator(ReadResult.getDescriptor());

  /**
   * Throws a RuntimeException unless message, which must fill its buffer, is whole and its group
   * can handle it. message keeps a parsed body for its handler. Allocates nothing for the others.
   */
  public void checkMessage(TransactionMessage message, ShardMap shardMap) {
    DirectBuffer buffer = message.getBuffer();
    checkArgument(buffer.capacity() >= OFFSET, "the message has no header");
    // mutation transport-invalid-header: delete statement
    checkHeader(message, shardMap);
    int endOffset =
        switch (message.getType()) {
          case GET_TIMESTAMP, RELAY_TIMESTAMP -> OFFSET + TimestampCallDecoder.BLOCK_LENGTH;
          case RELAYED_TIMESTAMP -> OFFSET + RelayReplyDecoder.BLOCK_LENGTH;
          case RESOLVE -> OFFSET + ResolveCallDecoder.BLOCK_LENGTH;
          case COMMITTED -> OFFSET + CommittedReplyDecoder.BLOCK_LENGTH;
          case VALIDATED -> OFFSET + ValidatedReplyDecoder.BLOCK_LENGTH;
          case TIMESTAMP ->
              timestampReply
                  .wrap(buffer, OFFSET, TimestampReplyDecoder.BLOCK_LENGTH, 0)
                  .sbeSkip()
                  .limit();
          case READ -> skipRead(buffer);
          case SETTLE ->
              settleCall.wrap(buffer, OFFSET, SettleCallDecoder.BLOCK_LENGTH, 0).sbeSkip().limit();
          case SETTLED ->
              settledReply
                  .wrap(buffer, OFFSET, SettledReplyDecoder.BLOCK_LENGTH, 0)
                  .sbeSkip()
                  .limit();
          case COMMIT ->
              skipSteps(buffer, OFFSET + CommitCallDecoder.BLOCK_LENGTH, /* hasAllSteps= */ true);
          case VALIDATE ->
              skipSteps(
                  buffer, OFFSET + ValidateCallDecoder.BLOCK_LENGTH, /* hasAllSteps= */ false);
          case CALL -> {
            // mutation transport-invalid-call: replace statement with `message.getCall();`
            checkCall(message.getCall());
            yield buffer.capacity();
          }
          case REPLY -> {
            var _ = message.getReply();
            yield buffer.capacity();
          }
          case READ_RESULT -> {
            readResult.checkMessage(buffer, OFFSET, buffer.capacity());
            yield buffer.capacity();
          }
          case NULL_VAL -> throw new IllegalArgumentException("the message has no type");
        };
    checkArgument(
        endOffset >= OFFSET && endOffset <= buffer.capacity(),
        "a message of length=%s ends at offset=%s",
        buffer.capacity(),
        endOffset);
  }

  private static void checkHeader(TransactionMessage message, ShardMap shardMap) {
    int group = message.getGroup();
    int metadataGroup = shardMap.getMetadataGroup();
    // The sender may know of a split that this loop's map lacks.
    boolean isShard = group >= 0 && group <= ShardMap.MAX_SHARD_COUNT && group != metadataGroup;
    boolean isCall = message.getCallerLoopIndex() >= 0;
    boolean isValid =
        switch (message.getType()) {
          case GET_TIMESTAMP, RELAY_TIMESTAMP -> isCall && group == metadataGroup;
          case TIMESTAMP, RELAYED_TIMESTAMP -> message.isReply() && group == metadataGroup;
          case CALL ->
              isCall
                  && ((message.getCall().hasGetClockReport()
                          || message.getCall().hasGetHostClocks())
                      ? group == metadataGroup
                      : isShard);
          case READ, COMMIT, VALIDATE, SETTLE, RESOLVE -> isCall && isShard;
          case READ_RESULT, COMMITTED, VALIDATED, SETTLED -> message.isReply() && isShard;
          case REPLY -> message.isReply() && (isShard || group == metadataGroup);
          case NULL_VAL -> false;
        };
    if (!isValid) {
      throw new IllegalArgumentException(
          "a message of type=%s has group=%d and callerLoopIndex=%d"
              .formatted(message.getType(), group, message.getCallerLoopIndex()));
    }
  }

  private int skipSteps(DirectBuffer buffer, int offset, boolean hasAllSteps) {
    int endOffset = offset;
    steps.wrap(buffer, offset, buffer.capacity() - offset);
    for (int position = 0; steps.next(); position++) {
      // mutation transport-invalid-step: delete `&& isOperation(steps.getOperation())`
      checkArgument(
          steps.getValueLength() >= 0
              && isOperation(steps.getOperation())
              && steps.getConditionKind() != null
              && steps.getKey().isWellFormed()
              && !steps.decodeParameters().hasKey()
              && (!hasAllSteps || steps.getStepIndex() == position),
          "the step at position=%s is invalid",
          position);
      endOffset = steps.getOffset() + steps.getLength();
    }
    return endOffset;
  }

  private int skipRead(DirectBuffer buffer) {
    ReadCallDecoder call = readCall.wrap(buffer, OFFSET, ReadCallDecoder.BLOCK_LENGTH, 0);
    call.wrapKeys(keyList);
    for (keys.wrap(keyList); keys.next(); ) {
      checkArgument(keys.getKey().isWellFormed(), "a read has an invalid key");
    }
    keys.clear();
    BufferViews.clearView(keyList);
    return call.sbeRewind().sbeSkip().limit();
  }

  private static void checkCall(Call call) {
    boolean isValid =
        switch (call.getBodyCase()) {
          case REQUEST -> isShardRequest(call.getRequest());
          case STAGE ->
              call.getStage().getStagesCount() > 0
                  && call.getStage().getStagesList().stream()
                      .allMatch(stage -> isOperation(stage.getStep().getStep().getOperation()));
          case FEED -> isFeedCall(call.getFeed());
          case SPLIT ->
              call.getSplit().hasBeginCopy()
                  || call.getSplit().hasChunk()
                  || call.getSplit().hasActivate();
          case BODY_NOT_SET -> false;
          default -> true;
        };
    checkArgument(isValid, "a call of type=%s has no valid body", call.getBodyCase());
  }

  private static boolean isFeedCall(FeedCall call) {
    return switch (call.getBodyCase()) {
      case CREATE ->
          !call.getName().isEmpty()
              && call.getName().equals(call.getCreate().getName())
              && call.getCreate().getPartCount() > 0
              && call.getCreate().getPartCount() <= Limits.MAX_FEED_PART_COUNT;
      case ACKNOWLEDGE ->
          Integer.compareUnsigned(
                  call.getAcknowledge().getPart(), call.getAcknowledge().getPartCount())
              < 0;
      case READ_CHANGES -> call.getReadChanges().getPartCount() > 0;
      case READ_SNAPSHOT -> call.getReadSnapshot().getPartCount() > 0;
      case DELETE, RESOLVE, EXPIRE, BODY_NOT_SET -> true;
    };
  }

  private static boolean isShardRequest(Request request) {
    return switch (request.getBodyCase()) {
      case STAGE ->
          Steps.listSteps(request.getStage()).stream()
              .allMatch(step -> isOperation(step.getOperation()));
      case GET_STATUS, ABORT, INSPECT, SCAN -> true;
      case MAINTENANCE ->
          request.getMaintenance().getBodyCase() != MaintenanceRequest.BodyCase.BODY_NOT_SET;
      default -> false;
    };
  }

  private static boolean isOperation(@Nullable Operation operation) {
    return operation != null && StepType.findType(operation) != null;
  }
}
