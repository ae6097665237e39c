package io.cedarleaf.tx.storage.mvcc;

import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import io.cedarleaf.tx.storage.fake.MemoryDirectory;
import io.cedarleaf.tx.storage.file.LogDirectory.LogFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Searches every byte of a simulated directory. */
public final class FileSearch {
  private FileSearch() {}

  public static List<String> findFilesContaining(MemoryDirectory directory, ByteString data)
      throws IOException {
    var names = new ArrayList<String>();
    for (String name : directory.listFiles()) {
      LogFile file = directory.openFile(name);
      byte[] content = new byte[(int) file.getSize()];
      file.read(0, ByteBuffer.wrap(content));
      if (Bytes.indexOf(content, data.toByteArray()) >= 0) {
        names.add(name);
      }
    }
    return names;
  }
}
