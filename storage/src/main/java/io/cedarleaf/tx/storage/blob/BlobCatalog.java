package io.cedarleaf.tx.storage.blob;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Ints;
import io.cedarleaf.tx.storage.file.LogDirectory;
import io.cedarleaf.tx.storage.kv.DamageException;
import io.cedarleaf.tx.storage.kv.KeyValueStore;
import io.cedarleaf.tx.storage.proto.BlobManifest;
import io.cedarleaf.tx.storage.wal.SharedSegment;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The blob files that a store must have, and their sizes. The manifest lists a file from before the
 * first durable row that refers to it until after the last. So a lost file is noticed, and its
 * number is never used again. Thread-safe.
 */
final class BlobCatalog {
  private final LogDirectory directory;
  private final int maxOpenFileCount;
  private final ManifestFile manifestFile;
  private final NavigableMap<Integer, BlobFile> files = new ConcurrentSkipListMap<>();
  private final AtomicInteger newestNumber = new AtomicInteger();

  /** The required sizes of the files that rows referred to at the start, and that did not exist. */
  private final Map<Integer, Long> missingBytesByNumber = new TreeMap<>();

  /** Passes to damageListener each group of rows with a blob that is missing or truncated. */
  BlobCatalog(KeyValueStore rows, Consumer<DamageException> damageListener) throws IOException {
    directory = rows.getBlobOptions().directory();
    maxOpenFileCount = rows.getBlobOptions().maxOpenFileCount();
    manifestFile = new ManifestFile(directory);
    openFiles();
    Optional<BlobManifest> manifest = manifestFile.readManifest();
    manifest.ifPresent(content -> reserveNumber(content.getNewestNumber()));
    if (manifest.isPresent() && manifest.get().getFilesList().stream().allMatch(this::isComplete)) {
      for (BlobManifest.File entry : manifest.get().getFilesList()) {
        requireNonNull(files.get(entry.getNumber())).setSizeBytes(entry.getSizeBytes());
      }
    } else {
      rebuildFromRows(rows, damageListener);
      // mutation blob-manifest-reused-number: replace condition with `false`
      if (manifest.isEmpty()) {
        new ReusedNumberCheck(rows, damageListener).checkFiles(files.values());
      }
      writeManifest();
    }
  }

  /** Returns an unsealed file with the next number: segment, or else a new one. */
  BlobFile addFile(@Nullable SharedSegment segment) {
    // listSealedFiles must not see a later file first.
    synchronized (files) {
      var file = new BlobFile(directory, newestNumber.incrementAndGet(), segment);
      files.put(file.number, file);
      return file;
    }
  }

  @Nullable BlobFile findFile(int number) {
    return files.get(number);
  }

  boolean hasFile(int number) {
    return files.containsKey(number);
  }

  boolean hasFileThrough(int number) {
    return files.floorKey(number) != null;
  }

  int getNewestNumber() {
    return newestNumber.get();
  }

  /** Returns the sealed files above number, the oldest first. It ends before an unsealed one. */
  List<BlobFile> listSealedFiles(int number) {
    return files.tailMap(number, false).values().stream().takeWhile(BlobFile::isSealed).toList();
  }

  /** Returns the files that the collector has not emptied, the oldest first. */
  List<BlobFile> listUnretiredFiles() {
    return files.values().stream().filter(file -> !file.isRetired()).toList();
  }

  /** Returns the first of those above number, or null. */
  @Nullable BlobFile findFileAfter(int number) {
    return files.tailMap(number, false).values().stream()
        .filter(file -> !file.isRetired())
        .findFirst()
        .orElse(null);
  }

  /** Durably forgets obsoleteFiles, which the caller may then delete. */
  void removeFiles(List<BlobFile> obsoleteFiles) throws IOException {
    if (!obsoleteFiles.isEmpty()) {
      obsoleteFiles.forEach(file -> files.remove(file.number));
      writeManifest();
    }
  }

  /** Durably lists the sealed files. */
  synchronized void writeManifest() throws IOException {
    var manifest = BlobManifest.newBuilder();
    missingBytesByNumber.forEach(
        (number, sizeBytes) ->
            manifest.addFilesBuilder().setNumber(number).setSizeBytes(sizeBytes));
    for (BlobFile file : files.values()) {
      if (file.isSealed()) {
        manifest.addFilesBuilder().setNumber(file.number).setSizeBytes(file.getSizeBytes());
      }
    }
    manifestFile.writeManifest(manifest.setNewestNumber(newestNumber.get()));
  }

  /** Leaves a descriptor only to the newest files, which get most reads. */
  void limitDescriptors() throws IOException {
    for (BlobFile file : Iterables.skip(files.descendingMap().values(), maxOpenFileCount)) {
      // mutation storage-blob-descriptors: delete statement
      file.releaseDescriptor();
    }
  }

  void closeFiles() throws IOException {
    for (BlobFile file : files.values()) {
      file.closeFile();
    }
  }

  /** Deletes the unsealed files and their indexes, to which no durable row refers. */
  private void openFiles() throws IOException {
    var names = new TreeSet<>(directory.listFiles());
    int openedCount = 0;
    for (String name : names.descendingSet()) {
      if (name.endsWith(BlobFile.TEMPORARY_SUFFIX)
          || (name.endsWith(BlobFile.SUFFIX + BlobFile.INDEX_SUFFIX)
              && !names.contains(name.replace(BlobFile.INDEX_SUFFIX, "")))) {
        directory.deleteFile(name);
      } else if (name.endsWith(BlobFile.SUFFIX)) {
        int number = Integer.parseInt(name, 0, name.indexOf('.'), 10);
        boolean hasIndexFile = names.contains(name + BlobFile.INDEX_SUFFIX);
        BlobFile file = BlobFile.openSealedFile(directory, number, hasIndexFile);
        if (++openedCount > maxOpenFileCount) {
          file.releaseDescriptor();
        }
        files.put(number, file);
        reserveNumber(number);
      }
    }
  }

  private boolean isComplete(BlobManifest.File entry) {
    BlobFile file = files.get(entry.getNumber());
    // mutation blob-manifest-size: delete `&& file.getSizeBytes() >= entry.getSizeBytes()`
    return file != null && file.getSizeBytes() >= entry.getSizeBytes();
  }

  /** The rows are the authority on what must exist, but it takes long to read them all. */
  private void rebuildFromRows(KeyValueStore rows, Consumer<DamageException> damageListener) {
    var requiredBytesByNumber = new HashMap<Integer, Long>();
    var damagedGroups = new HashSet<Integer>();
    var scanner =
        new ReferenceScanner(
            (key, reference) -> {
              int number = reference.toOriginal().fileNumber();
              if (reference.isLost()) {
                reserveNumber(number);
                return;
              }
              long endOffset = (long) reference.offset() + reference.length();
              requiredBytesByNumber.merge(number, endOffset, Math::max);
              BlobFile file = files.get(number);
              // An exception for each row would take far longer than the scan.
              if ((file == null || file.getSizeBytes() < endOffset)
                  && damagedGroups.add(Ints.fromByteArray(key))) {
                String problem = file == null ? "is missing" : "ends before offset=" + endOffset;
                damageListener.accept(
                    new DamageException(key, new CorruptBlobException(number, problem)));
              }
            });
    scanner.scanStore(rows, damageListener);
    requiredBytesByNumber.forEach(
        (number, requiredBytes) -> {
          // mutation blob-manifest-number: delete statement
          reserveNumber(number);
          BlobFile file = files.get(number);
          if (file == null) {
            // mutation blob-manifest-missing-file: replace statement with
            // `missingBytesByNumber.remove(number);`
            missingBytesByNumber.put(number, requiredBytes);
          } else {
            file.setSizeBytes(Math.max(file.getSizeBytes(), requiredBytes));
          }
        });
  }

  private void reserveNumber(int number) {
    newestNumber.accumulateAndGet(number, Math::max);
  }
}
