package io.cedarleaf.tx.cli.backup;

import java.io.IOException;
import java.io.InputStream;
import java.util.List;

/** Passes each operation of a target through an interceptor. */
record InterceptedTarget(Target delegate, String prefix, Interceptor interceptor)
    implements Target {
  enum Operation {
    LIST,
    CHECK,
    OPEN,
    CREATE,
    PUBLISH,
    DISCARD,
    WRITE_IF_ABSENT,
    DELETE;

    boolean isWrite() {
      return this != LIST && this != CHECK && this != OPEN;
    }
  }

  interface Call<T> {
    T runCall() throws IOException;
  }

  /** name is relative to the outermost directory. */
  interface Interceptor {
    void prepareOperation(Operation operation, String name) throws IOException;

    /** Precedes the operation WRITE_IF_ABSENT. */
    default void checkContent(String content) throws IOException {}

    default <T> T runOperation(Operation operation, String name, Call<T> call) throws IOException {
      prepareOperation(operation, name);
      return call.runCall();
    }
  }

  private interface Action {
    void runAction() throws IOException;
  }

  InterceptedTarget(Target delegate, Interceptor interceptor) {
    this(delegate, "", interceptor);
  }

  @Override
  public Target resolveDirectory(String name) {
    return new InterceptedTarget(delegate.resolveDirectory(name), prefix + name + "/", interceptor);
  }

  @Override
  public List<String> listFilesAfter(String startAfter) throws IOException {
    return interceptor.runOperation(
        Operation.LIST, prefix, () -> delegate.listFilesAfter(startAfter));
  }

  @Override
  public boolean isEmpty() throws IOException {
    return interceptor.runOperation(Operation.LIST, prefix, delegate::isEmpty);
  }

  @Override
  public boolean hasFile(String name) throws IOException {
    return interceptor.runOperation(Operation.CHECK, prefix + name, () -> delegate.hasFile(name));
  }

  @Override
  public InputStream openFile(String name) throws IOException {
    return interceptor.runOperation(Operation.OPEN, prefix + name, () -> delegate.openFile(name));
  }

  @Override
  public PendingFile createFile(String name) throws IOException {
    PendingFile file =
        interceptor.runOperation(Operation.CREATE, prefix + name, () -> delegate.createFile(name));
    return new PendingFile() {
      @Override
      public void write(byte[] bytes, int offset, int length) throws IOException {
        file.write(bytes, offset, length);
      }

      @Override
      void publishFile() throws IOException {
        runAction(Operation.PUBLISH, name, file::publishFile);
      }

      @Override
      public void close() throws IOException {
        runAction(Operation.DISCARD, name, file::close);
      }
    };
  }

  @Override
  public void writeFileIfAbsent(String name, String content) throws IOException {
    interceptor.checkContent(content);
    runAction(Operation.WRITE_IF_ABSENT, name, () -> delegate.writeFileIfAbsent(name, content));
  }

  @Override
  public void deleteFile(String name) throws IOException {
    runAction(Operation.DELETE, name, () -> delegate.deleteFile(name));
  }

  @Override
  public boolean isWriteDenied(IOException failure) {
    return delegate.isWriteDenied(failure);
  }

  @Override
  public String toString() {
    return delegate.toString();
  }

  private void runAction(Operation operation, String name, Action action) throws IOException {
    interceptor.runOperation(
        operation,
        prefix + name,
        () -> {
          action.runAction();
          return true;
        });
  }
}
