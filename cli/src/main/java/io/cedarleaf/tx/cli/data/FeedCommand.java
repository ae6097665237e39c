package io.cedarleaf.tx.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cedarleaf.tx.api.Limits;
import io.cedarleaf.tx.api.LostValues;
import io.cedarleaf.tx.api.proto.CreateFeedRequest;
import io.cedarleaf.tx.api.proto.Feed;
import io.cedarleaf.tx.api.proto.FeedList;
import io.cedarleaf.tx.api.proto.FeedPage;
import io.cedarleaf.tx.api.proto.ListFeedsRequest;
import io.cedarleaf.tx.api.proto.ReadFeedRequest;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.ScanRequest;
import io.cedarleaf.tx.cli.common.CommandException;
import io.cedarleaf.tx.cli.common.DurationConverter;
import io.cedarleaf.tx.cli.common.EndpointOptions;
import io.cedarleaf.tx.cli.common.OutputOptions;
import io.cedarleaf.tx.cli.common.TerminalText;
import io.cedarleaf.tx.client.BlockingClient;
import io.cedarleaf.tx.client.CedartxClient;
import io.cedarleaf.tx.client.FeedExpiredException;
import io.cedarleaf.tx.client.UnavailableException;
import io.cedarleaf.tx.server.json.JsonFeedResponses;
import io.cedarleaf.tx.server.json.JsonResponses;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands for change feeds. */
@Command(
    name = "feed",
    description = "Create, read, list and delete feeds of all committed changes.",
    subcommands = {
      FeedCommand.Create.class,
      FeedCommand.Read.class,
      FeedCommand.Acknowledge.class,
      FeedCommand.ListFeeds.class,
      FeedCommand.Delete.class
    })
public final class FeedCommand {
  private FeedCommand() {}

  abstract static class Subcommand implements Callable<Integer> {
    @Mixin private EndpointOptions endpoints;
    @Mixin OutputOptions output;

    abstract void runRequests(BlockingClient client) throws InterruptedException;

    @Override
    public final Integer call() throws InterruptedException {
      try (BlockingClient client =
          CedartxClient.connect(endpoints.createClientOptions()).asBlocking()) {
        runRequests(client);
      } catch (FeedExpiredException exception) {
        throw new CommandException(
            RefusalCode.FEED_EXPIRED + ": " + exception.getMessage(), exception);
      }
      return output.reportWriteError() ? 1 : 0;
    }

    void printFeeds(List<Feed> feeds, String emptyText) {
      if (output.isJson()) {
        var response = Response.newBuilder().setFeedList(FeedList.newBuilder().addAllFeeds(feeds));
        printLine(JsonResponses.formatResponse(response.build(), ""));
      } else if (feeds.isEmpty()) {
        output.getOut().println(emptyText);
      } else {
        feeds.forEach(feed -> output.getOut().println(formatFeed(feed)));
      }
    }

    void printLine(byte[] json) {
      // Unlike println, this leaves the flush to the check for write errors.
      output.getOut().write(formatLine(json));
    }

    static String formatLine(byte[] json) {
      return TerminalText.escapeJson(new String(json, UTF_8).stripTrailing())
          + System.lineSeparator();
    }

    private static String formatFeed(Feed feed) {
      CreateFeedRequest options = feed.getOptions();
      String detail =
          switch (feed.getState()) {
            case FEED_STATE_EXPIRED -> ", because " + feed.getExpiryReason();
            case FEED_STATE_INCOMPLETE -> "; repeat its creation or deletion";
            default ->
                ", lag %d s of at most %d s, parts %d"
                    .formatted(
                        Collections.max(feed.getLagMillisList()) / 1000,
                        options.getMaxLagSeconds(),
                        options.getPartCount());
          };
      return options.getName() + ": " + JsonFeedResponses.formatState(feed.getState()) + detail;
    }
  }

  @Command(name = "create", description = "Start to retain changes. Safe to repeat.")
  static final class Create extends Subcommand {
    @Parameters(paramLabel = "NAME")
    private String name;

    @Option(
        names = "--max-lag",
        paramLabel = "DURATION",
        defaultValue = "1h",
        converter = DurationConverter.class,
        description = "The feed expires once its consumer is this far behind. From 60s to 24h.")
    private Duration maxLag;

    @Option(
        names = "--parts",
        paramLabel = "COUNT",
        defaultValue = "1",
        description = "Divide the partitions among this many consumers.")
    private int partCount;

    @Option(names = "--snapshot", description = "Begin with every record as it is now.")
    private boolean includesSnapshot;

    @Override
    void runRequests(BlockingClient client) {
      checkRange(
          "--max-lag in seconds",
          maxLag.toSeconds(),
          Limits.MIN_FEED_LAG_SECONDS,
          Limits.MAX_FEED_LAG_SECONDS);
      checkRange("--parts", partCount, 1, Limits.MAX_FEED_PART_COUNT);
      var options =
          CreateFeedRequest.newBuilder()
              .setName(name)
              .setMaxLagSeconds((int) maxLag.toSeconds())
              .setPartCount(partCount)
              .setIncludeSnapshot(includesSnapshot);
      printFeeds(List.of(client.getFeeds().create(options.build())), "");
    }
  }

  @Command(
      name = "read",
      description = "Print one line of JSON for each snapshot record and transaction up to now.")
  static final class Read extends Subcommand {
    @Parameters(paramLabel = "NAME")
    private String name;

    @Option(
        names = "--position",
        paramLabel = "POSITION",
        description =
            "Continue from here, or from the beginning with 'start'. Default: the acknowledged position.")
    private @Nullable String position;

    @Option(
        names = "--part",
        paramLabel = "INDEX",
        defaultValue = "0",
        description = "The part to read, from 0.")
    private int part;

    @Option(names = "--follow", description = "Keep printing new transactions.")
    private boolean follows;

    @Option(
        names = "--acknowledge",
        description = "Release what has been printed, so that the next read continues after it.")
    private boolean acknowledges;

    private final ReadFeedRequest.Builder request = ReadFeedRequest.newBuilder();
    private long endTimestamp = Long.MAX_VALUE;

    @Override
    void runRequests(BlockingClient client) throws InterruptedException {
      checkRange("--part", part, 0, Limits.MAX_FEED_PART_COUNT - 1);
      request.setName(name).setPart(part).setPosition(Objects.requireNonNullElse(position, ""));
      if (follows) {
        // The loop below would wait for ever for a wrong endpoint.
        client.getClusterMap();
      } else {
        endTimestamp = fetchTimestamp(client);
      }
      client.getFeeds().consume(request.build(), acknowledges, this::printPage);
      if (acknowledges) {
        client.getFeeds().acknowledge(name, request.getPosition());
      }
      output.getErr().println("position: " + request.getPosition());
    }

    /** Returns a timestamp above every commit so far, or 0 if the cluster gives none. */
    private static long fetchTimestamp(BlockingClient client) {
      var list = Request.newBuilder().setListFeeds(ListFeedsRequest.getDefaultInstance());
      Response listing = client.execute(list.build());
      if (listing.getFeedList().getTimestamp() != 0) {
        return listing.getFeedList().getTimestamp();
      }
      // At cluster version 1 only a scan has a timestamp, and a fenced cluster refuses that.
      var scan = ScanRequest.newBuilder().setPartition("feed").setKeysOnly(true).setLimit(1);
      try {
        return client.scan(scan.build()).getSnapshot();
      } catch (UnavailableException exception) {
        if (listing.hasRefusal()) {
          throw exception;
        }
        return 0;
      }
    }

    /** Returns whether to read on. */
    private boolean printPage(FeedPage page) {
      page.getRecordsList().forEach(record -> printLine(JsonResponses.formatRecord(record)));
      page.getLostKeysList()
          .forEach(
              key ->
                  output
                      .getErr()
                      .println("The snapshot omits a lost value of " + LostValues.formatKey(key)));
      // One thread formats only about 30,000 saves a second.
      page.getTransactionsList().parallelStream()
          .map(transaction -> formatLine(JsonFeedResponses.formatTransaction(transaction)))
          .toList()
          .forEach(output.getOut()::write);
      if (output.getOut().checkError() || System.out.checkError()) {
        throw new CommandException("cannot write to standard output");
      }
      request.setPosition(page.getPosition());
      return endTimestamp == 0
          ? !page.getCaughtUp() || page.getResolvedTimestamp() == 0
          : page.getResolvedTimestamp() < endTimestamp;
    }
  }

  @Command(name = "acknowledge", description = "Release the changes before a position.")
  static final class Acknowledge extends Subcommand {
    @Parameters(index = "0", paramLabel = "NAME")
    private String name;

    @Parameters(index = "1", paramLabel = "POSITION")
    private String position;

    @Override
    void runRequests(BlockingClient client) {
      printFeeds(List.of(client.getFeeds().acknowledge(name, position)), "");
    }
  }

  @Command(name = "list", description = "Show each feed's state and lag.")
  static final class ListFeeds extends Subcommand {
    @Override
    void runRequests(BlockingClient client) {
      printFeeds(client.getFeeds().list(), "There are no feeds.");
    }
  }

  @Command(name = "delete", description = "Delete a feed, and release its changes. Safe to repeat.")
  static final class Delete extends Subcommand {
    @Parameters(paramLabel = "NAME")
    private String name;

    @Override
    void runRequests(BlockingClient client) {
      client.getFeeds().delete(name);
      printFeeds(List.of(), "The feed %s no longer exists.".formatted(name));
    }
  }

  private static void checkRange(String optionName, long value, int minimum, int maximum) {
    if (value < minimum || value > maximum) {
      throw new CommandException(
          "%s is %d; expected %d to %d".formatted(optionName, value, minimum, maximum));
    }
  }
}
