package io.cedarleaf.tx.cli.backup;

import io.cedarleaf.tx.api.proto.BackupPage;
import java.io.IOException;
import java.io.InputStream;
import java.util.Locale;

/** One shard's file of a backup: {@link Frames} of {@link BackupPage}s. */
final class PageFile {
  /** The manifest's entry for a file. */
  record Summary(String sha256, long sizeBytes, long recordCount, long outcomeCount) {}

  private final String name;
  private final Frames frames;
  private long recordCount;
  private long outcomeCount;

  private PageFile(Target directory, int shard) {
    name = formatName(shard);
    frames = new Frames(directory, name);
  }

  static String formatName(int shard) {
    return String.format(Locale.ROOT, "shard-%05d.pages", shard);
  }

  /** Passes each page to consumer, and then throws unless the file matches expected. */
  static void readPages(
      Target directory, int shard, Summary expected, PinnedSnapshot.PageConsumer consumer)
      throws IOException, InterruptedException {
    var file = new PageFile(directory, shard);
    try (InputStream input = directory.openFile(file.name)) {
      for (byte[] content = file.frames.readFrame(input);
          content != null;
          content = file.frames.readFrame(input)) {
        BackupPage page = BackupPage.parseFrom(content);
        file.countContent(page);
        consumer.acceptPage(page);
      }
    }
    Summary actual = file.createSummary();
    if (!actual.equals(expected)) {
      throw file.frames.createError(
          actual.sizeBytes() == expected.sizeBytes()
              ? "its SHA-256 differs from the manifest"
              : "it has %d bytes; expected %d".formatted(actual.sizeBytes(), expected.sizeBytes()));
    }
  }

  private void countContent(BackupPage page) {
    recordCount += Progress.countRecords(page);
    outcomeCount += page.getOutcomesCount();
  }

  private Summary createSummary() {
    return new Summary(
        frames.finishHash("").toString(), frames.getSizeBytes(), recordCount, outcomeCount);
  }

  static final class Writer implements AutoCloseable {
    private final PageFile file;
    private final Target.PendingFile output;

    Writer(Target directory, int shard) throws IOException {
      file = new PageFile(directory, shard);
      output = directory.createFile(file.name);
    }

    void writePage(BackupPage page) throws IOException {
      file.frames.writeFrame(output, page.toByteArray());
      file.countContent(page);
    }

    Summary finishFile() throws IOException {
      output.publishFile();
      return file.createSummary();
    }

    @Override
    public void close() throws IOException {
      output.close();
    }
  }
}
