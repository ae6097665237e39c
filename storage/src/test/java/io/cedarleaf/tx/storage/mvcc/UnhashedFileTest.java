package io.cedarleaf.tx.storage.mvcc;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import io.cedarleaf.tx.storage.file.LogDirectory.LogFile;
import io.cedarleaf.tx.storage.proto.BlobIndex;
import io.cedarleaf.tx.testing.DetectsMutation;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;

class UnhashedFileTest extends BlobFixture {
  private static final int TRAILER_BYTES = 2 * Integer.BYTES;

  @Test
  @DetectsMutation(
      name = "repair-unhashed-file",
      rule = "A blob file without content hashes is rewritten without a wait for its expiry.")
  void rewritesTheFilesOfRelease070OnceAfterTheStart() throws IOException {
    fillRows(1_000);
    collectUntilIdle();
    List<String> oldNames = listBlobFiles();
    for (String name : oldNames) {
      removeContentHashes(directory.openFile(name));
    }
    restartStore();

    collectUntilIdle();

    List<String> newNames = listBlobFiles();
    assertThat(newNames).doesNotContainAnyElementsOf(oldNames);
    assertThat(readRows()).containsExactlyInAnyOrderElementsOf(liveRows);
    restartStore();
    collectUntilIdle();
    assertThat(listBlobFiles()).isEqualTo(newNames);
  }

  /** Keeps the size of file, which the manifest has recorded. */
  private static void removeContentHashes(LogFile file) throws IOException {
    long indexEnd = file.getSize() - TRAILER_BYTES;
    ByteBuffer trailer = ByteBuffer.allocate(TRAILER_BYTES);
    file.read(indexEnd, trailer);
    ByteBuffer stored = ByteBuffer.allocate(trailer.getInt(0));
    file.read(indexEnd - stored.capacity(), stored);
    BlobIndex index = BlobIndex.parseFrom(stored.array());
    byte[] bytes = index.toBuilder().clearContentHashes().build().toByteArray();
    int checksum = Hashing.crc32c().hashBytes(bytes).asInt();
    ByteBuffer end = ByteBuffer.allocate(bytes.length + TRAILER_BYTES);
    file.write(
        indexEnd - bytes.length, end.put(bytes).putInt(bytes.length).putInt(checksum).flip());
    file.sync();
  }
}
