package io.cedarleaf.tx.cli.backup;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Writes several consecutive change files at once, and publishes each only next to its predecessor.
 * One thread calls it. Must be discarded after any failure.
 */
final class ChangeFilePublisher implements AutoCloseable {
  static final int MAX_PENDING_FILE_COUNT = 3;

  /** Runs between the writing of a file and its publication. */
  interface ChangeConfirmer {
    /** Throws unless the cluster still has what was read. The files end at publishedEnd so far. */
    void confirmChanges(long publishedEnd) throws IOException, InterruptedException;
  }

  private final Archive archive;
  private final ArchiveView view;
  private final ChangeConfirmer confirmer;
  private final ExecutorService executor = Executors.newFixedThreadPool(MAX_PENDING_FILE_COUNT);
  private final Deque<Future<?>> publications = new ArrayDeque<>();

  /** The change file or the gap's mark that ends at publishedEnd. Null in a new archive. */
  private volatile @Nullable String previousFileName;

  private long submittedEnd;
  private volatile long publishedEnd;
  private volatile long durableTimestamp;

  ChangeFilePublisher(
      Archive archive,
      ArchiveView view,
      ChangeConfirmer confirmer,
      @Nullable String previousFileName,
      long startTimestamp) {
    this.archive = archive;
    this.view = view;
    this.confirmer = confirmer;
    this.previousFileName = previousFileName;
    this.submittedEnd = startTimestamp;
    this.publishedEnd = startTimestamp;
  }

  /** Returns the start of the next file. */
  long getSubmittedEnd() {
    return submittedEnd;
  }

  boolean hasPreviousFile() {
    return previousFileName != null || !publications.isEmpty();
  }

  /** Returns the end of the durable files. Throws if a publication has failed. */
  long getPublishedEnd() throws IOException, InterruptedException {
    while (!publications.isEmpty() && publications.element().isDone()) {
      ClusterConnection.waitForResult(publications.remove());
    }
    // mutation archive-published-end: replace `publishedEnd` with `submittedEnd`
    return publishedEnd;
  }

  /** Tells the view that the cluster has every change up to timestamp. */
  void setDurableTimestamp(long timestamp) {
    durableTimestamp = timestamp;
    updateView();
  }

  /** Starts to publish pages as the file that ends at end. Blocks while too many are pending. */
  void submitFile(long end, List<byte[]> pages) throws IOException, InterruptedException {
    if (publications.size() == MAX_PENDING_FILE_COUNT) {
      ClusterConnection.waitForResult(publications.remove());
    }
    var file = new ChangeFile(submittedEnd, end);
    Future<?> predecessor = publications.peekLast();
    publications.add(executor.submit(() -> publishFile(file, pages, predecessor)));
    submittedEnd = end;
  }

  /** Interrupts the pending publications, and waits for their end. */
  @Override
  public void close() {
    executor.shutdownNow();
    executor.close();
  }

  private ChangeFile publishFile(
      ChangeFile file, List<byte[]> pages, @Nullable Future<?> predecessor)
      throws IOException, InterruptedException {
    try (var writer = new ChangeFile.Writer(archive.requireFile(() -> previousFileName), file)) {
      for (byte[] page : pages) {
        writer.writeFrame(page);
      }
      // mutation archive-confirmation: delete statement
      confirmer.confirmChanges(publishedEnd);
      // mutation archive-publication-order: replace condition with `false`
      if (predecessor != null) {
        ClusterConnection.waitForResult(predecessor);
      }
      writer.publishFile();
    }
    previousFileName = file.formatName();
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
