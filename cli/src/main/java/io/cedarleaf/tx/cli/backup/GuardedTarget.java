package io.cedarleaf.tx.cli.backup;

import java.io.IOException;
import java.io.InputStream;
import java.util.List;

/**
 * A target that publishes a file only while a guard finds the files that it belongs with. A path
 * can lead to another directory at any time, for example while a volume is not mounted.
 */
record GuardedTarget(Target delegate, Guard guard) implements Target {
  /** Throws unless the target is still the expected one. */
  interface Guard {
    void checkTarget() throws IOException;
  }

  @Override
  public Target resolveDirectory(String name) {
    return new GuardedTarget(delegate.resolveDirectory(name), guard);
  }

  @Override
  public List<String> listFilesAfter(String startAfter) throws IOException {
    return delegate.listFilesAfter(startAfter);
  }

  @Override
  public boolean isEmpty() throws IOException {
    return delegate.isEmpty();
  }

  @Override
  public boolean hasFile(String name) throws IOException {
    return delegate.hasFile(name);
  }

  @Override
  public InputStream openFile(String name) throws IOException {
    return delegate.openFile(name);
  }

  @Override
  public PendingFile createFile(String name) throws IOException {
    guard.checkTarget();
    PendingFile file = delegate.createFile(name);
    return new PendingFile() {
      @Override
      public void write(byte[] bytes, int offset, int length) throws IOException {
        file.write(bytes, offset, length);
      }

      // The rename fails unless the path leads to the directory in which the file was created.
      @Override
      void publishFile() throws IOException {
        // mutation archive-guard-before-publication: delete statement
        guard.checkTarget();
        file.publishFile();
      }

      @Override
      public void close() throws IOException {
        file.close();
      }
    };
  }

  @Override
  public void writeFileIfAbsent(String name, String content) throws IOException {
    guard.checkTarget();
    delegate.writeFileIfAbsent(name, content);
  }

  /** Throws if the file may have survived, because later deletions can depend on this one. */
  @Override
  public void deleteFile(String name) throws IOException {
    delegate.deleteFile(name);
    guard.checkTarget();
  }

  @Override
  public boolean isWriteDenied(IOException failure) {
    return delegate.isWriteDenied(failure);
  }

  @Override
  public String toString() {
    return delegate.toString();
  }
}
