package io.cedarleaf.tx.transaction.read;

import io.cedarleaf.tx.transaction.runtime.KeyListReader;
import io.cedarleaf.tx.transaction.sbe.ReadCallDecoder;

/** What the reads of one loop share. None keeps the content during a wait. */
public final class ReadScratch {
  final ReadCallDecoder call = new ReadCallDecoder();
  final KeyListReader keyList = new KeyListReader();
  final ResultWriter resultWriter = new ResultWriter();

  public void releaseMemory() {
    keyList.clear();
    resultWriter.trimCapacity();
  }
}
