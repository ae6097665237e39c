package io.cedarleaf.tx.cli.backup;

import io.cedarleaf.tx.api.proto.Change;
import io.cedarleaf.tx.cli.common.CommandException;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;

/** Reads every file of an archive, which a running backup may prune meanwhile. */
final class ArchiveVerifier {
  private final Archive archive;
  private final PrintWriter errors;
  private final Set<Long> verifiedSnapshots = ConcurrentHashMap.newKeySet();
  private final Set<ChangeFile> verifiedFiles = ConcurrentHashMap.newKeySet();
  private final LongAdder lostValueCount = new LongAdder();

  ArchiveVerifier(Archive archive, PrintWriter errors) {
    this.archive = archive;
    this.errors = errors;
  }

  /** Throws at the first file that is damaged or missing. */
  void verifyFiles() throws IOException, InterruptedException {
    var _ = ArchiveDates.readHistory(archive.target());
    ArchiveContent content = archive.listContent();
    while (true) {
      try {
        verifyContent(content);
        break;
      } catch (IOException | CommandException failure) {
        ArchiveContent previous = content;
        content = archive.listContent();
        if (!content.isPrunedSince(previous)) {
          throw failure;
        }
      }
    }
    if (lostValueCount.sum() > 0) {
      errors.printf(
          "The change files omit %d lost values or log entries. A restore names their keys.%n",
          lostValueCount.sum());
    }
  }

  private void verifyContent(ArchiveContent content) throws IOException, InterruptedException {
    String missingFile = content.findMissingFile();
    if (missingFile != null) {
      throw new CommandException(missingFile);
    }
    for (long snapshot : content.getSnapshots()) {
      if (!verifiedSnapshots.contains(snapshot)) {
        Manifest manifest = archive.readManifest(snapshot);
        manifest.verifyFiles(archive.getFullBackup(snapshot), errors);
        manifest.printSkippedValues(errors);
        verifiedSnapshots.add(snapshot);
      }
    }
    List<ChangeFile> files =
        content.getChangeFiles().stream().filter(file -> !verifiedFiles.contains(file)).toList();
    ClusterConnection.runTasks(
        files.size(), Manifest.READ_THREAD_COUNT, index -> verifyChangeFile(files.get(index)));
  }

  private boolean verifyChangeFile(ChangeFile file) throws IOException {
    var count = new LongAdder();
    file.readTransactions(
        archive,
        transaction ->
            count.add(transaction.getChangesList().stream().filter(Change::getValueLost).count()));
    lostValueCount.add(count.sum());
    return verifiedFiles.add(file);
  }
}
