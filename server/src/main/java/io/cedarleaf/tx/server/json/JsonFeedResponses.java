package io.cedarleaf.tx.server.json;

import io.cedarleaf.tx.api.TransactionIds;
import io.cedarleaf.tx.api.proto.Change;
import io.cedarleaf.tx.api.proto.CreateFeedRequest;
import io.cedarleaf.tx.api.proto.Feed;
import io.cedarleaf.tx.api.proto.FeedList;
import io.cedarleaf.tx.api.proto.FeedPage;
import io.cedarleaf.tx.api.proto.FeedState;
import io.cedarleaf.tx.api.proto.FeedTransaction;
import io.cedarleaf.tx.api.proto.Operation;
import io.cedarleaf.tx.api.proto.TransactionStatus;
import tools.jackson.core.JsonGenerator;

/** The JSON forms of change feeds and their pages. */
public final class JsonFeedResponses {
  private final JsonResponses writer;
  private final JsonGenerator json;

  JsonFeedResponses(JsonResponses writer) {
    this.writer = writer;
    this.json = writer.json;
  }

  /** Returns one line with transaction as a page holds it. */
  public static byte[] formatTransaction(FeedTransaction transaction) {
    return JsonResponses.formatObject(
        writer -> new JsonFeedResponses(writer).writeTransaction(transaction));
  }

  public static String formatState(FeedState state) {
    return state.name().replace("FEED_STATE_", "");
  }

  void writeList(FeedList list) {
    writer.writeObjects("feeds", list.getFeedsList(), this::writeFeed);
    if (list.getTimestamp() != 0) {
      writer.writeDecimal("timestamp", list.getTimestamp());
    }
  }

  void writePage(FeedPage page) {
    json.writeStringProperty("start_position", page.getStartPosition());
    writer.writeObjects("records", page.getRecordsList(), writer::writeRecord);
    writer.writeObjects("lost_keys", page.getLostKeysList(), writer::writeKey);
    writer.writeObjects("transactions", page.getTransactionsList(), this::writeTransaction);
    json.writeStringProperty("position", page.getPosition());
    writer.writeDecimal("resolved_timestamp", page.getResolvedTimestamp());
    json.writeBooleanProperty("caught_up", page.getCaughtUp());
    if (page.getAvailableTimestamp() != 0) {
      writer.writeDecimal("available_timestamp", page.getAvailableTimestamp());
    }
    if (page.getSuggestedSpan() != 0) {
      writer.writeDecimal("suggested_span", page.getSuggestedSpan());
    }
  }

  private void writeFeed(Feed feed) {
    CreateFeedRequest options = feed.getOptions();
    json.writeStringProperty("name", options.getName())
        .writeStringProperty("state", formatState(feed.getState()))
        .writeNumberProperty("max_lag_seconds", options.getMaxLagSeconds())
        .writeNumberProperty("part_count", options.getPartCount())
        .writeBooleanProperty("include_snapshot", options.getIncludeSnapshot());
    writer.writeDecimal("start_timestamp", feed.getStartTimestamp());
    json.writeArrayPropertyStart("lag_millis");
    feed.getLagMillisList().forEach(lagMillis -> json.writeNumber((long) lagMillis));
    json.writeEndArray();
    if (!feed.getExpiryReason().isEmpty()) {
      json.writeStringProperty("expiry_reason", feed.getExpiryReason());
    }
  }

  private void writeTransaction(FeedTransaction transaction) {
    json.writeStringProperty("transaction_id", TransactionIds.formatId(transaction.getId()));
    writer.writeDecimal("commit_timestamp", transaction.getCommitTimestamp());
    if (transaction.getOutcome().hasAbort()) {
      json.writeStringProperty("status", TransactionStatus.ABORTED.name())
          .writeStringProperty(
              "reason",
              JsonResponses.formatReason(transaction.getOutcome().getAbort().getReason()));
    } else if (transaction.hasOutcome()) {
      json.writeStringProperty("status", TransactionStatus.COMMITTED.name());
    }
    writer.writeObjects("changes", transaction.getChangesList(), this::writeChange);
    json.writeStringProperty("position", transaction.getPosition());
  }

  private void writeChange(Change change) {
    json.writeStringProperty("op", StepForm.getForm(change.getOperation()).jsonName);
    if (change.getOperation() == Operation.DELETE_RANGE) {
      json.writeStringProperty("partition", change.getKey().getPartition())
          .writeStringProperty("start", change.getStart())
          .writeStringProperty("end", change.getEnd());
      return;
    }
    writer.writeKey(change.getKey());
    switch (change.getOperation()) {
      case PUT -> {
        writeValue(change);
        writer.writeExpiry(change.getExpiresAt());
      }
      case APPEND -> {
        writeValue(change);
        json.writeNumberProperty("step_index", change.getStepIndex());
      }
      case ADD -> writer.writeDecimal("delta", change.getDelta());
      case TRIM -> {
        json.writeObjectPropertyStart("through");
        writer.writePosition(change.getThrough());
        json.writeEndObject();
      }
      default -> {}
    }
  }

  private void writeValue(Change change) {
    writer.writeFlag("value_lost", change.getValueLost());
    if (!change.getValueLost()) {
      writer.writeValue(change.getValue());
    }
  }
}
