package io.cedarleaf.tx.server.json;

import io.cedarleaf.tx.api.Limits;
import io.cedarleaf.tx.api.proto.AcknowledgeFeedRequest;
import io.cedarleaf.tx.api.proto.CreateFeedRequest;
import io.cedarleaf.tx.api.proto.DeleteFeedRequest;
import io.cedarleaf.tx.api.proto.ReadFeedRequest;
import io.cedarleaf.tx.api.proto.Request;
import java.util.List;
import java.util.function.BiConsumer;

/** Parses the bodies of the requests for change feeds. Each may be empty. */
final class JsonFeedRequests {
  private static final List<String> CREATE_FIELDS =
      List.of("max_lag_seconds", "part_count", "include_snapshot", "observed_timestamp");
  private static final List<String> READ_FIELDS =
      List.of(
          "position",
          "part",
          "size_bytes",
          "include_outcomes",
          "after_timestamp",
          "max_timestamp",
          "resolve_only");

  private JsonFeedRequests() {}

  /** Completes request with the body of route. */
  static Request parseRequest(Request.Builder request, Route route, String feedName, byte[] body) {
    switch (route) {
      case CREATE_FEED -> parseCreation(request.getCreateFeedBuilder().setName(feedName), body);
      case READ_FEED -> parseRead(request.getReadFeedBuilder().setName(feedName), body);
      case DELETE_FEED -> {
        DeleteFeedRequest.Builder deletion = request.getDeleteFeedBuilder().setName(feedName);
        readFields(
            body,
            List.of("observed_timestamp"),
            (reader, _) -> deletion.setObservedTimestamp(reader.readLong()));
      }
      default -> {
        AcknowledgeFeedRequest.Builder acknowledgment =
            request.getAcknowledgeFeedBuilder().setName(feedName);
        readFields(
            body,
            List.of("position"),
            (reader, _) -> acknowledgment.setPosition(reader.readString()));
      }
    }
    return request.build();
  }

  private static void parseCreation(CreateFeedRequest.Builder creation, byte[] body) {
    readFields(
        body,
        CREATE_FIELDS,
        (reader, name) -> {
          switch (name) {
            case "max_lag_seconds" ->
                creation.setMaxLagSeconds(reader.readCount(Limits.MAX_FEED_LAG_SECONDS));
            case "part_count" ->
                creation.setPartCount(reader.readCount(Limits.MAX_FEED_PART_COUNT));
            case "include_snapshot" -> creation.setIncludeSnapshot(reader.readBoolean());
            case "observed_timestamp" -> creation.setObservedTimestamp(reader.readLong());
            default -> throw new IllegalStateException(name);
          }
        });
  }

  private static void parseRead(ReadFeedRequest.Builder read, byte[] body) {
    readFields(
        body,
        READ_FIELDS,
        (reader, name) -> {
          switch (name) {
            case "position" -> read.setPosition(reader.readString());
            case "part" -> read.setPart(reader.readCount(Limits.MAX_FEED_PART_COUNT - 1));
            case "size_bytes" -> read.setSizeBytes(reader.readCount(Limits.MAX_FEED_PAGE_BYTES));
            case "include_outcomes" -> read.setIncludeOutcomes(reader.readBoolean());
            case "after_timestamp" -> read.setAfterTimestamp(reader.readLong());
            case "max_timestamp" -> read.setMaxTimestamp(reader.readLong());
            case "resolve_only" -> read.setResolveOnly(reader.readBoolean());
            default -> throw new IllegalStateException(name);
          }
        });
  }

  private static void readFields(
      byte[] body, List<String> validNames, BiConsumer<JsonReader, String> fieldReader) {
    if (body.length > 0) {
      JsonReader.readDocument(
          body, reader -> reader.readObject(validNames, name -> fieldReader.accept(reader, name)));
    }
  }
}
