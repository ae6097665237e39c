package io.cedarleaf.tx.storage.kv;

import io.cedarleaf.tx.storage.file.LogDirectory;

/**
 * Where and how a store's large values are kept.
 *
 * @param minBlobBytes smaller values stay in their rows
 * @param fileBytes a file takes no more values once it has this size
 */
public record BlobOptions(LogDirectory directory, int minBlobBytes, int fileBytes) {}
