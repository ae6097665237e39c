package io.cedarleaf.tx.transaction.rpc;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.Parser;
import io.cedarleaf.tx.api.proto.ReadResult;
import io.cedarleaf.tx.raft.ProtoBuffers;
import io.cedarleaf.tx.transaction.proto.Call;
import io.cedarleaf.tx.transaction.proto.Reply;
import io.cedarleaf.tx.transaction.runtime.StepReader;
import io.cedarleaf.tx.transaction.sbe.CommitCallDecoder;
import io.cedarleaf.tx.transaction.sbe.CommittedReplyDecoder;
import io.cedarleaf.tx.transaction.sbe.ReadCallDecoder;
import io.cedarleaf.tx.transaction.sbe.RelayReplyDecoder;
import io.cedarleaf.tx.transaction.sbe.ResolveCallDecoder;
import io.cedarleaf.tx.transaction.sbe.SettleCallDecoder;
import io.cedarleaf.tx.transaction.sbe.SettledReplyDecoder;
import io.cedarleaf.tx.transaction.sbe.TickCallDecoder;
import io.cedarleaf.tx.transaction.sbe.TickReplyDecoder;
import io.cedarleaf.tx.transaction.sbe.ValidateCallDecoder;
import io.cedarleaf.tx.transaction.sbe.ValidatedReplyDecoder;
import org.agrona.DirectBuffer;

/** Checks that a message from another node can be decoded, before anything acts on it. */
public final class MessageStructure {
  private static final int OFFSET = TransactionMessage.BODY_OFFSET;

  private MessageStructure() {}

  /** Throws a RuntimeException unless buffer holds a whole message of a known type. */
  public static void checkMessage(DirectBuffer buffer) {
    checkArgument(buffer.capacity() >= OFFSET, "the message has no header");
    int endOffset =
        switch (new TransactionMessage().wrap(buffer).getType()) {
          case GET_TICK, RELAY_TICK -> OFFSET + TickCallDecoder.BLOCK_LENGTH;
          case RELAYED_TICK -> OFFSET + RelayReplyDecoder.BLOCK_LENGTH;
          case RESOLVE -> OFFSET + ResolveCallDecoder.BLOCK_LENGTH;
          case COMMITTED -> OFFSET + CommittedReplyDecoder.BLOCK_LENGTH;
          case VALIDATED -> OFFSET + ValidatedReplyDecoder.BLOCK_LENGTH;
          case TICK ->
              new TickReplyDecoder()
                  .wrap(buffer, OFFSET, TickReplyDecoder.BLOCK_LENGTH, 0)
                  .sbeSkip()
                  .limit();
          case READ ->
              new ReadCallDecoder()
                  .wrap(buffer, OFFSET, ReadCallDecoder.BLOCK_LENGTH, 0)
                  .sbeSkip()
                  .limit();
          case SETTLE ->
              new SettleCallDecoder()
                  .wrap(buffer, OFFSET, SettleCallDecoder.BLOCK_LENGTH, 0)
                  .sbeSkip()
                  .limit();
          case SETTLED ->
              new SettledReplyDecoder()
                  .wrap(buffer, OFFSET, SettledReplyDecoder.BLOCK_LENGTH, 0)
                  .sbeSkip()
                  .limit();
          case COMMIT -> skipSteps(buffer, OFFSET + CommitCallDecoder.BLOCK_LENGTH);
          case VALIDATE -> skipSteps(buffer, OFFSET + ValidateCallDecoder.BLOCK_LENGTH);
          case CALL -> skipMessage(Call.parser(), buffer);
          case REPLY -> skipMessage(Reply.parser(), buffer);
          case READ_RESULT -> skipMessage(ReadResult.parser(), buffer);
          case NULL_VAL -> throw new IllegalArgumentException("the message has no type");
        };
    checkArgument(
        endOffset >= OFFSET && endOffset <= buffer.capacity(),
        "a message of length=%s ends at offset=%s",
        buffer.capacity(),
        endOffset);
  }

  private static int skipSteps(DirectBuffer buffer, int offset) {
    int endOffset = offset;
    for (var steps = new StepReader().wrap(buffer, offset, buffer.capacity() - offset);
        steps.next(); ) {
      checkArgument(steps.getValueLength() >= 0, "a step has a negative length");
      endOffset = steps.getOffset() + steps.getLength();
    }
    return endOffset;
  }

  private static int skipMessage(Parser<?> parser, DirectBuffer buffer) {
    ProtoBuffers.parseInPlace(parser, buffer, OFFSET, buffer.capacity() - OFFSET);
    return buffer.capacity();
  }
}
