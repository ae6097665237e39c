package io.cedarleaf.tx.cli.backup;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Writes consecutive change files on a thread of its own, one at a time, and each only next to its
 * predecessor. Must be discarded after any failure.
 */
final class ChangeFilePublisher implements AutoCloseable {
  private final Archive archive;
  private final ArchiveView view;
  private final ExecutorService executor = Executors.newSingleThreadExecutor();
  private Future<?> publication = CompletableFuture.completedFuture(null);

  /** The change file or the gap's mark that ends at submittedEnd. Null in a new archive. */
  private @Nullable String previousFileName;

  private long submittedEnd;
  private volatile long publishedEnd;
  private volatile long durableTimestamp;

  ChangeFilePublisher(
      Archive archive, ArchiveView view, @Nullable String previousFileName, long startTimestamp) {
    this.archive = archive;
    this.view = view;
    this.previousFileName = previousFileName;
    this.submittedEnd = startTimestamp;
    this.publishedEnd = startTimestamp;
  }

  /** Returns the start of the next file. */
  long getSubmittedEnd() {
    return submittedEnd;
  }

  boolean hasPreviousFile() {
    return previousFileName != null;
  }

  /** Returns the end of the durable files. Throws if the last publication has failed. */
  long getPublishedEnd() throws IOException, InterruptedException {
    if (publication.isDone()) {
      ClusterConnection.waitForResult(publication);
    }
    // mutation archive-published-end: replace `publishedEnd` with `submittedEnd`
    return publishedEnd;
  }

  /** Tells the view that the cluster has every change up to timestamp. */
  void setDurableTimestamp(long timestamp) {
    durableTimestamp = timestamp;
    updateView();
  }

  /** Waits for the previous file, and starts to publish pages as the file that ends at end. */
  void submitFile(long end, List<byte[]> pages) throws IOException, InterruptedException {
    // mutation archive-publication-order: delete statement
    ClusterConnection.waitForResult(publication);
    var file = new ChangeFile(submittedEnd, end);
    Archive guarded = previousFileName == null ? archive : archive.requireFile(previousFileName);
    publication = executor.submit(() -> publishFile(guarded, file, pages));
    previousFileName = file.formatName();
    submittedEnd = end;
  }

  /** Waits for a running publication. */
  @Override
  public void close() {
    executor.close();
  }

  private ChangeFile publishFile(Archive guarded, ChangeFile file, List<byte[]> pages)
      throws IOException {
    try (var writer = new ChangeFile.Writer(guarded, file)) {
      for (byte[] page : pages) {
        writer.writeFrame(page);
      }
      writer.publishFile();
    }
    publishedEnd = file.end();
    updateView();
    view.addFile(file);
    archive.writeNewestFile(file);
    return file;
  }

  private synchronized void updateView() {
    view.setPosition(new ArchiveView.Position(archive, publishedEnd, durableTimestamp));
  }
}
