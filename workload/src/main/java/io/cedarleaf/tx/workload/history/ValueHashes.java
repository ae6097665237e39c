package io.cedarleaf.tx.workload.history;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.proto.FeedPage;
import io.cedarleaf.tx.api.proto.FeedTransaction;
import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.api.proto.LogEntry;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.StagedStep;
import io.cedarleaf.tx.api.proto.Step;
import java.util.HexFormat;
import java.util.zip.CRC32C;

/** Replaces each large value in a message with the text "#CRC32C/SIZE". */
final class ValueHashes {
  /** Shorter than every replacement, so that no retained value equals one. */
  private static final int MAX_RETAINED_BYTES = 11;

  private ValueHashes() {}

  static Request hashValues(Request request) {
    if (!request.hasCommit() && !request.hasStage()) {
      return request;
    }
    Request.Builder builder = request.toBuilder();
    if (request.hasStage()) {
      var stage =
          builder
              .getStageBuilder()
              .setStep(hashValue(request.getStage().getStep()))
              .clearFollowingSteps();
      request
          .getStage()
          .getFollowingStepsList()
          .forEach(step -> stage.addFollowingSteps(hashValue(step)));
    } else {
      var commit = request.getCommit().toBuilder().clearSteps();
      request.getCommit().getStepsList().forEach(step -> commit.addSteps(hashValue(step)));
      builder.setCommit(commit);
    }
    return builder.build();
  }

  static Response hashValues(Response response) {
    if (response.hasFeedPage()) {
      FeedPage.Builder page = response.getFeedPage().toBuilder().clearRecords();
      response.getFeedPage().getRecordsList().forEach(row -> page.addRecords(hashValues(row)));
      for (FeedTransaction.Builder transaction : page.getTransactionsBuilderList()) {
        transaction
            .getChangesBuilderList()
            .forEach(change -> change.setValue(hashValue(change.getValue())));
      }
      return response.toBuilder().setFeedPage(page).build();
    }
    if (response.hasReadResult()) {
      var result = response.getReadResult().toBuilder().clearRecords();
      response.getReadResult().getRecordsList().forEach(row -> result.addRecords(hashValues(row)));
      return response.toBuilder().setReadResult(result).build();
    }
    if (response.getOutcome().getStagedStepsCount() == 0) {
      return response;
    }
    Response.Builder builder = response.toBuilder();
    for (StagedStep.Builder staged : builder.getOutcomeBuilder().getStagedStepsBuilderList()) {
      if (staged.hasStep()) {
        staged.setStep(hashValue(staged.getStep()));
      }
    }
    return builder.build();
  }

  private static KeyRecord hashValues(KeyRecord record) {
    if (record.getValue().size() <= MAX_RETAINED_BYTES && record.getEntriesCount() == 0) {
      return record;
    }
    var builder = record.toBuilder().setValue(hashValue(record.getValue())).clearEntries();
    for (LogEntry entry : record.getEntriesList()) {
      builder.addEntries(entry.toBuilder().setValue(hashValue(entry.getValue())));
    }
    return builder.build();
  }

  private static Step hashValue(Step step) {
    return step.getValue().size() <= MAX_RETAINED_BYTES
        ? step
        : step.toBuilder().setValue(hashValue(step.getValue())).build();
  }

  private static ByteString hashValue(ByteString value) {
    if (value.size() <= MAX_RETAINED_BYTES) {
      return value;
    }
    var checksum = new CRC32C();
    checksum.update(value.asReadOnlyByteBuffer());
    return ByteString.copyFromUtf8(
        "#" + HexFormat.of().toHexDigits((int) checksum.getValue()) + "/" + value.size());
  }
}
