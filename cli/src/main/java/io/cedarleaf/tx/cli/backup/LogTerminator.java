package io.cedarleaf.tx.cli.backup;

import io.cedarleaf.tx.api.proto.BackupPage;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Passes pages on, and clears the cursor of a log whose remaining entries turn out to be lost. A
 * log counts as a record at its part without a cursor.
 */
final class LogTerminator implements PinnedSnapshot.PageConsumer {
  private final PinnedSnapshot.PageConsumer consumer;

  /** The last page that has a record. */
  private @Nullable BackupPage heldPage;

  LogTerminator(PinnedSnapshot.PageConsumer consumer) {
    this.consumer = consumer;
  }

  @Override
  public void acceptPage(BackupPage page) throws IOException, InterruptedException {
    if (page.getRecordsCount() == 0) {
      return;
    }
    if (heldPage != null
        && heldPage.getRecordsList().getLast().getKey().equals(page.getRecords(0).getKey())) {
      consumer.acceptPage(heldPage);
    } else {
      flushPage();
    }
    heldPage = page;
  }

  /** Passes the held page on, as the end of its last record. */
  void flushPage() throws IOException, InterruptedException {
    if (heldPage != null) {
      BackupPage.Builder page = heldPage.toBuilder();
      page.getRecordsBuilder(page.getRecordsCount() - 1).clearCursor();
      consumer.acceptPage(page.build());
      heldPage = null;
    }
  }
}
