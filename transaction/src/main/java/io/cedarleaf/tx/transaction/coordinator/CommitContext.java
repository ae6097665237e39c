package io.cedarleaf.tx.transaction.coordinator;

import io.cedarleaf.tx.transaction.participant.ValidationRequest;
import io.cedarleaf.tx.transaction.runtime.StepReader;
import io.cedarleaf.tx.transaction.runtime.Timestamps;
import io.cedarleaf.tx.transaction.sbe.ValidateCallEncoder;
import io.cedarleaf.tx.transaction.sbe.ValidatedReplyDecoder;
import io.cedarleaf.tx.transaction.state.ParticipantList;
import org.agrona.concurrent.UnsafeBuffer;

/** What the commits of one home leader share: their attempt counter, and reusable objects. */
final class CommitContext {
  final ValidateCallEncoder validateEncoder = new ValidateCallEncoder();
  final ValidatedReplyDecoder validatedDecoder = new ValidatedReplyDecoder();
  final ValidationRequest homeRequest = new ValidationRequest();
  final UnsafeBuffer homeSteps = new UnsafeBuffer();
  final StepReader stepReader = new StepReader();
  final ParticipantList participantList = new ParticipantList();

  /** One counter numbers all attempts of this term, so that none is ever reused. */
  private long attemptSequence;

  CommitContext(long initialSequence) {
    this.attemptSequence = initialSequence;
  }

  long allocateAttemptSequence() {
    return ++attemptSequence;
  }

  /** Returns the age of a new transaction. The offset tells apart the reruns of different ones. */
  long computePriority(long newestTimestamp) {
    return newestTimestamp + attemptSequence % Timestamps.ORACLE_SPACING;
  }
}
