package io.cedarleaf.tx.cli.damage;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.cedarleaf.tx.storage.proto.BlobIndex;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;

/** Decides from the file formats alone, without the nodes' code, which replicas a flip may cost. */
final class AffectedGroups {
  private static final int SEGMENT_HEADER_BYTES = 40;
  private static final int FRAME_HEADER_BYTES = 24;
  private static final int RECORD_HEADER_BYTES = 33;
  private static final int FRAME_MAGIC = 0xF7A3E001;

  private AffectedGroups() {}

  /** loopGroups are the groups of the loop that owns the file. scratchFile is overwritten. */
  static Collection<Integer> findGroups(ByteFlip flip, List<Integer> loopGroups, Path scratchFile)
      throws IOException {
    return switch (flip.kind()) {
      case LOG -> findLogGroups(flip).orElse(loopGroups);
      case TABLE ->
          findTableGroups(Files.write(scratchFile, flip.damaged().toByteArray()), loopGroups);
      case BLOB ->
          flip.hasSecondName() ? findLogGroups(flip).orElse(loopGroups) : findBlobGroups(flip);
      case MANIFEST -> loopGroups;
      case NODE_METADATA, INFORMATIONAL -> List.of();
    };
  }

  /** Returns nothing unless flip lies within one record, and leaves its group recognizable. */
  private static Optional<List<Integer>> findLogGroups(ByteFlip flip) {
    ByteBuffer bytes = flip.original().asReadOnlyByteBuffer();
    int position = SEGMENT_HEADER_BYTES;
    while (position + FRAME_HEADER_BYTES <= flip.offset()
        && bytes.getInt(position) == FRAME_MAGIC) {
      int payloadEnd = position + FRAME_HEADER_BYTES + bytes.getInt(position + Integer.BYTES);
      position += FRAME_HEADER_BYTES;
      while (position < payloadEnd && payloadEnd <= bytes.limit()) {
        int recordEnd = position + RECORD_HEADER_BYTES + bytes.getInt(position);
        if (recordEnd < position + RECORD_HEADER_BYTES || recordEnd > payloadEnd) {
          // The node was writing this frame over old content.
          return Optional.empty();
        }
        if (flip.offset() >= position + (flip.length() == 1 ? 0 : RECORD_HEADER_BYTES)
            && flip.offset() + flip.length() <= recordEnd) {
          return Optional.of(List.of(bytes.getInt(position + Integer.BYTES)));
        }
        position = recordEnd;
      }
      position = Math.ceilDiv(payloadEnd, Long.BYTES) * Long.BYTES;
    }
    return Optional.empty();
  }

  /** Damage that no iteration meets is in a filter, which the reads of all groups use. */
  private static List<Integer> findTableGroups(Path damagedFile, List<Integer> loopGroups) {
    List<Integer> groups =
        loopGroups.stream().filter(group -> !canReadGroup(damagedFile, group)).toList();
    return groups.isEmpty() ? loopGroups : groups;
  }

  private static boolean canReadGroup(Path table, int group) {
    try (var options = new Options();
        var readOptions = new ReadOptions();
        var reader = new SstFileReader(options)) {
      reader.open(table.toString());
      try (var rows = reader.newIterator(readOptions)) {
        rows.seek(Ints.toByteArray(group));
        while (rows.isValid() && Ints.fromByteArray(rows.key()) == group) {
          rows.next();
        }
        rows.status();
        return true;
      }
    } catch (RocksDBException damage) {
      return false;
    }
  }

  /** The rows locate the blobs too, so damage to the index may cost nothing. */
  private static Set<Integer> findBlobGroups(ByteFlip flip) throws IOException {
    if (flip.file().toString().endsWith(".index")) {
      return Set.of();
    }
    ByteString source =
        flip.indexFileContent().isEmpty() ? flip.original() : flip.indexFileContent();
    int indexEnd = source.size() - 2 * Integer.BYTES;
    int indexStart = indexEnd - source.asReadOnlyByteBuffer().getInt(indexEnd);
    BlobIndex blobs = BlobIndex.parseFrom(source.substring(indexStart, indexEnd));
    var groups = new TreeSet<Integer>();
    for (int index = 0; index < blobs.getLengthsCount(); index++) {
      int start = blobs.getOffsets(index);
      int end = start + blobs.getLengths(index);
      if (start < flip.offset() + flip.length() && flip.offset() < end) {
        groups.add(Ints.fromByteArray(blobs.getRowKeys(index).toByteArray()));
      }
    }
    return groups;
  }
}
