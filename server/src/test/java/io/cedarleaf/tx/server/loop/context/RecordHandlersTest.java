package io.cedarleaf.tx.server.loop.context;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cedarleaf.tx.server.frame.RecordKind;
import io.cedarleaf.tx.server.proto.HealthProbe;
import io.cedarleaf.tx.server.proto.LinkMessage;
import java.util.EnumSet;
import org.junit.jupiter.api.Test;

class RecordHandlersTest {
  private final RecordHandlers handlers = new RecordHandlers();

  @Test
  void kindWithoutHandlerIsRejected() {
    for (RecordKind kind : EnumSet.complementOf(EnumSet.of(RecordKind.LINK))) {
      handlers.addListener(kind, LinkMessage.parser(), (_, _, _) -> {});
    }
    assertThatThrownBy(handlers::checkComplete).hasMessage("kind=LINK has no handler");
  }

  @Test
  void listenersOfOneKindMustShareParser() {
    handlers.addListener(RecordKind.LINK, LinkMessage.parser(), (_, _, _) -> {});
    handlers.addListener(RecordKind.LINK, LinkMessage.parser(), (_, _, _) -> {});
    assertThatThrownBy(
            () -> handlers.addListener(RecordKind.LINK, HealthProbe.parser(), (_, _, _) -> {}))
        .hasMessage("kind=LINK has two handlers");
  }
}
