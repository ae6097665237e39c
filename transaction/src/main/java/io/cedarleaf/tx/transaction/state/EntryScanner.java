package io.cedarleaf.tx.transaction.state;

import io.cedarleaf.tx.transaction.sbe.CommitCommandDecoder;
import io.cedarleaf.tx.transaction.sbe.ResolveCommandDecoder;
import io.cedarleaf.tx.transaction.sbe.ValidateCommandDecoder;
import org.agrona.DirectBuffer;

/** Passes the commands of a log entry of any format to a visitor. Applies nothing. */
final class EntryScanner {
  /** The arguments are valid during the call. */
  interface Visitor {
    default void visitIntent(ValidateCommandDecoder intent, EffectList effects) {}

    default void visitCommit(CommitCommandDecoder commit, EffectList effects) {}

    default void visitResolution(ResolveCommandDecoder resolution) {}

    default void visitProtobufCommand(DirectBuffer buffer, int offset, int length) {}
  }

  private EntryScanner() {}

  static void scanEntry(DirectBuffer data, Visitor visitor) {
    DirectBuffer entry =
        data.getByte(0) == Format1Migration.FIRST_ENTRY_BYTE
            ? new Format1Migration().convertEntry(data, 0, data.capacity())
            : data;
    for (var reader = new CommandReader().wrap(entry, 0, entry.capacity()); reader.hasCommand(); ) {
      switch (reader.readCommand()) {
        case VALIDATE -> visitor.visitIntent(reader.validation, reader.effects);
        case RESOLVE -> visitor.visitResolution(reader.resolution);
        case COMMIT -> visitor.visitCommit(reader.commit, reader.effects);
        case PROTOBUF ->
            visitor.visitProtobufCommand(entry, reader.getDataOffset(), reader.getDataLength());
        case FOLD, WATERMARK, NULL_VAL -> {}
      }
    }
  }
}
