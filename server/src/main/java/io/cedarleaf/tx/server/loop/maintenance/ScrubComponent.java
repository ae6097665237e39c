package io.cedarleaf.tx.server.loop.maintenance;

import io.cedarleaf.tx.server.loop.context.LoopComponent;
import io.cedarleaf.tx.server.loop.context.LoopContext;
import io.cedarleaf.tx.server.loop.context.LoopEnvironment;
import io.cedarleaf.tx.server.loop.disk.LoopDisk;
import io.cedarleaf.tx.storage.scrub.FileScrubber;
import java.util.List;
import java.util.Map;

/** Runs the scrubber over the files of a loop. */
public final class ScrubComponent implements LoopComponent {
  private final FileScrubber scrubber;

  public ScrubComponent(LoopContext context, LoopEnvironment environment, LoopDisk disk) {
    scrubber =
        new FileScrubber(
            context.getOptions().scrub(),
            disk.getStore().getIoBudget(),
            context,
            environment.getRandom(),
            List.of(
                disk.getLog()::listFileChecks,
                disk.getStore()::listFileChecks,
                environment::listFileChecks));
  }

  public FileScrubber.Progress getProgress() {
    return scrubber.getProgress();
  }

  @Override
  public void start() {
    scrubber.start();
  }

  @Override
  public void addEventCounts(Map<String, Long> counts) {
    scrubber.addEventCounts(counts);
  }

  @Override
  public void close() {
    scrubber.close();
  }
}
