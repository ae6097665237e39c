package io.cedarleaf.tx.cli.backup;

import static java.util.Objects.requireNonNull;

import io.cedarleaf.tx.api.proto.FeedPage;
import io.cedarleaf.tx.api.proto.FeedTransaction;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * A file of an archive with every commit and abort above the timestamp start, up to end. Its name
 * determines its meaning, so files may overlap, and two writers need no coordination.
 *
 * <p>It has {@link Frames} of {@link FeedPage}s with only transactions, an empty frame, and the
 * SHA-256 of those frames, the cluster ID and the name. Pages of different parts are interleaved.
 */
record ChangeFile(long start, long end) {
  static final String DIRECTORY = "changes/";
  static final String SUFFIX = ".changes";

  private static final int HASH_BYTES = 32;

  /** Receives the transactions of one page. */
  interface TransactionConsumer {
    void acceptTransaction(FeedTransaction transaction) throws IOException;
  }

  static String formatTimestamp(long timestamp) {
    return String.format(Locale.ROOT, "%019d", timestamp);
  }

  /** Returns the path in the archive, without a suffix. */
  String formatStem() {
    return DIRECTORY + formatTimestamp(start) + "-" + formatTimestamp(end);
  }

  String formatName() {
    return formatStem() + SUFFIX;
  }

  /** Passes each transaction to consumer, and then throws unless the file is whole. */
  void readTransactions(Archive archive, TransactionConsumer consumer) throws IOException {
    var frames = new Frames(archive.target(), formatName());
    try (InputStream input = archive.target().openFile(formatName())) {
      for (byte[] content = frames.readFrame(input);
          content != null && content.length > 0;
          content = frames.readFrame(input)) {
        for (FeedTransaction transaction : FeedPage.parseFrom(content).getTransactionsList()) {
          consumer.acceptTransaction(transaction);
        }
      }
      // mutation archive-file-hash: replace condition with `false`
      if (!Arrays.equals(input.readNBytes(HASH_BYTES + 1), computeHash(archive, frames))) {
        throw frames.createError("it is incomplete, or is another file under this name");
      }
    } catch (NoSuchFileException exception) {
      throw new IOException(archive.target().formatPath(formatName()) + " is missing", exception);
    }
  }

  private byte[] computeHash(Archive archive, Frames frames) {
    return frames.finishHash(archive.clusterId() + formatName()).asBytes();
  }

  /** Returns the content of a frame. */
  static byte[] encodePage(List<FeedTransaction> transactions) {
    var page = FeedPage.newBuilder();
    transactions.forEach(
        transaction -> page.addTransactions(transaction.toBuilder().clearPosition()));
    return page.build().toByteArray();
  }

  /** Writes one file. */
  static final class Writer implements AutoCloseable {
    private final Archive archive;
    private final ChangeFile file;
    private final Frames frames;
    private Target.@Nullable PendingFile output;

    /** Creates nothing before the first frame. */
    Writer(Archive archive, ChangeFile file) {
      this.archive = archive;
      this.file = file;
      this.frames = new Frames(archive.target(), file.formatName());
    }

    void publishFile() throws IOException {
      writeFrame(new byte[0]);
      requireNonNull(output).write(file.computeHash(archive, frames));
      output.publishFile();
    }

    @Override
    public void close() throws IOException {
      if (output != null) {
        output.close();
      }
    }

    /** content must be from {@link ChangeFile#encodePage}, with at least one transaction. */
    void writeFrame(byte[] content) throws IOException {
      if (output == null) {
        output = archive.guardTarget().createFile(file.formatName());
      }
      frames.writeFrame(output, content);
    }
  }
}
