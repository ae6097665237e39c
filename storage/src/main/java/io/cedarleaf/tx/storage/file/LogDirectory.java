package io.cedarleaf.tx.storage.file;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/** The blocking file operations of one write-ahead log, or of the blob files of one store. */
public interface LogDirectory {
  /** A file with positional access. Reads may run concurrently with a write. */
  interface LogFile extends Closeable {
    long getSize() throws IOException;

    /** Fills the remainder of target, or throws EOFException. */
    void read(long position, ByteBuffer target) throws IOException;

    /** Writes the remainder of source. */
    void write(long position, ByteBuffer source) throws IOException;

    /** Reserves space, and extends the file with zeros, up to sizeBytes. May do nothing. */
    void allocateBytes(long sizeBytes) throws IOException;

    /** Drops the bytes from sizeBytes on, if there are any. */
    void truncate(long sizeBytes) throws IOException;

    /** Makes the content and size durable. */
    void sync() throws IOException;
  }

  List<String> listFiles() throws IOException;

  default boolean hasFile(String name) throws IOException {
    return listFiles().contains(name);
  }

  /** Opens the file, creating it if it does not exist. */
  LogFile openFile(String name) throws IOException;

  /**
   * Like openFile, for transfers of whole aligned blocks with an aligned direct buffer, which may
   * then bypass the page cache. No write or sync may follow a truncation.
   */
  default LogFile openDirectFile(String name) throws IOException {
    return openFile(name);
  }

  /** Returns the size of a block of openDirectFile, a power of two. */
  int getBlockBytes();

  default void renameFile(String name, String newName) throws IOException {
    moveFile(name, this, newName);
  }

  /** target must be on the same file system. */
  void moveFile(String name, LogDirectory target, String newName) throws IOException;

  /** Creates a hard link. Fails if the file system has none, or target is on another one. */
  void linkFile(String name, LogDirectory target, String linkName) throws IOException;

  /** If name is the file's last, this may also erase what its open descriptors would read. */
  void deleteFile(String name) throws IOException;

  /** Like deleteFile, but the open descriptors keep the content. */
  default void unlinkFile(String name) throws IOException {
    deleteFile(name);
  }

  /** Makes earlier creations, renames and deletions durable. */
  void sync() throws IOException;

  /**
   * Returns the size of the file system without its reserved blocks, as df does, or 0 if that is
   * unknown.
   */
  long getCapacityBytes();

  long getAvailableBytes();
}
