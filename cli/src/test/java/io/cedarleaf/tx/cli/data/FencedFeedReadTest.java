package io.cedarleaf.tx.cli.data;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.cli.Main;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A fenced cluster serves feeds, but refuses reads and scans. */
class FencedFeedReadTest {
  @AutoClose private final FakeNode node = new FakeNode();

  @Test
  void feedReadSendsNoRequestThatFencedClusterRefuses() throws IOException {
    node.setResponse("feed_page { position: 'end' resolved_timestamp: 4096 caught_up: true }");
    node.setResponse(Request.BodyCase.LIST_FEEDS, "feed_list { timestamp: 4096 }");

    assertThat(readFeed()).isZero();
    assertThat(node.requests)
        .map(Request::getBodyCase)
        .contains(Request.BodyCase.READ_FEED)
        .doesNotContain(Request.BodyCase.SCAN, Request.BodyCase.READ);
  }

  @Test
  void feedReadAtClusterVersion1EndsOnceItHasCaughtUp() throws IOException {
    node.setResponse("feed_page { position: 'end' resolved_timestamp: 4096 caught_up: true }");
    node.setResponse(Request.BodyCase.LIST_FEEDS, "feed_list {}");
    node.setResponse(Request.BodyCase.SCAN, "refusal { code: UNAVAILABLE message: 'fenced' }");

    assertThat(readFeed()).isZero();
  }

  private int readFeed() {
    var output = new PrintWriter(new StringWriter());
    return Main.createCommandLine()
        .setOut(output)
        .setErr(output)
        .execute("feed", "read", "name", "--endpoints", node.getEndpoint());
  }
}
