package io.cedarleaf.tx.cli.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.NoSuchFileException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A directory of immutable files, on this machine or in an object store. Thread-safe. */
interface Target {
  /** A file that appears under its name only once it is complete and durable. */
  abstract class PendingFile extends OutputStream {
    abstract void publishFile() throws IOException;

    @Override
    public final void write(int value) throws IOException {
      write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public abstract void write(byte[] bytes, int offset, int length) throws IOException;

    /** Discards the file unless it was published. */
    @Override
    public abstract void close() throws IOException;
  }

  /** Returns a subdirectory, which need not exist. */
  Target resolveDirectory(String name);

  /** Returns the paths of all files below this directory, relative to it and in order. */
  default List<String> listFiles() throws IOException {
    return listFilesAfter("");
  }

  /** Like listFiles, but only the paths above startAfter. */
  List<String> listFilesAfter(String startAfter) throws IOException;

  boolean isEmpty() throws IOException;

  boolean hasFile(String name) throws IOException;

  /** Throws NoSuchFileException if there is no such file. */
  InputStream openFile(String name) throws IOException;

  /** Publishing replaces any file of that name. */
  PendingFile createFile(String name) throws IOException;

  /**
   * Like writeFile, but leaves an existing file. That is atomic where the file system has hard
   * links, or the object store has conditional writes.
   */
  void writeFileIfAbsent(String name, String content) throws IOException;

  /** Succeeds also if there is no such file. */
  void deleteFile(String name) throws IOException;

  /**
   * Returns whether this process may not write to the target, after a write has thrown failure. A
   * full, absent or failing target denies nothing.
   */
  boolean isWriteDenied(IOException failure);

  /** Returns what {@link TargetOptions#openLocation} needs in another working directory. */
  default String formatLocation() {
    return toString();
  }

  default String formatPath(String name) {
    return this + "/" + name;
  }

  /** Returns at most maxBytes of a file, or null if it does not exist. */
  default byte @Nullable [] readFile(String name, int maxBytes) throws IOException {
    try (InputStream input = openFile(name)) {
      return input.readNBytes(maxBytes);
    } catch (NoSuchFileException _) {
      return null;
    }
  }

  default void writeFile(String name, String content) throws IOException {
    try (PendingFile file = createFile(name)) {
      file.write(content.getBytes(UTF_8));
      file.publishFile();
    }
  }
}
