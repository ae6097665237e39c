package io.cedarleaf.tx.server.loop;

import io.cedarleaf.tx.storage.scrub.FileScrubber;
import java.util.List;
import java.util.Map;

/** Runs the scrubber over the files of a loop. */
final class ScrubComponent implements LoopComponent {
  private final FileScrubber scrubber;

  ScrubComponent(LoopContext context, LoopEnvironment environment, LoopDisk disk) {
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

  FileScrubber.Progress getProgress() {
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
