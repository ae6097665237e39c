package io.cedarleaf.tx.cli.operator;

import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.filter.Filter;
import ch.qos.logback.core.spi.FilterReply;
import io.cedarleaf.tx.server.warmup.WarmUp;

/** Drops the log lines of the warm-up's private nodes. Needs a synchronous appender. */
public final class WarmUpLogFilter extends Filter<ILoggingEvent> {
  @Override
  public FilterReply decide(ILoggingEvent event) {
    return WarmUp.THREAD_GROUP.equals(Thread.currentThread().getThreadGroup())
        ? FilterReply.DENY
        : FilterReply.NEUTRAL;
  }
}
