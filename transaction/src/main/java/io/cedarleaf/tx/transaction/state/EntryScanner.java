package io.cedarleaf.tx.transaction.state;

import com.google.common.base.VerifyException;
import io.cedarleaf.tx.transaction.sbe.CommandHeaderDecoder;
import io.cedarleaf.tx.transaction.sbe.CommandType;
import io.cedarleaf.tx.transaction.sbe.CommitCommandDecoder;
import io.cedarleaf.tx.transaction.sbe.FoldCommandDecoder;
import io.cedarleaf.tx.transaction.sbe.ProtobufCommandDecoder;
import io.cedarleaf.tx.transaction.sbe.ResolveCommandDecoder;
import io.cedarleaf.tx.transaction.sbe.ValidateCommandDecoder;
import io.cedarleaf.tx.transaction.sbe.WatermarkCommandDecoder;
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
    var header = new CommandHeaderDecoder();
    for (int offset = 1; offset < entry.capacity(); ) {
      CommandType type =
          header.wrap(entry, offset, CommandHeaderDecoder.BLOCK_LENGTH, 0).commandType();
      offset = scanCommand(type, entry, header.limit(), visitor);
    }
  }

  /** Returns the end of the command at offset. */
  private static int scanCommand(
      CommandType type, DirectBuffer entry, int offset, Visitor visitor) {
    return switch (type) {
      case VALIDATE -> {
        var intent =
            new ValidateCommandDecoder()
                .wrap(entry, offset, ValidateCommandDecoder.BLOCK_LENGTH, 0);
        int length = intent.skipEffects();
        visitor.visitIntent(intent, new EffectList().wrap(entry, intent.limit() - length, length));
        yield intent.limit();
      }
      case RESOLVE -> {
        visitor.visitResolution(
            new ResolveCommandDecoder().wrap(entry, offset, ResolveCommandDecoder.BLOCK_LENGTH, 0));
        yield offset + ResolveCommandDecoder.BLOCK_LENGTH;
      }
      case COMMIT -> {
        var commit =
            new CommitCommandDecoder().wrap(entry, offset, CommitCommandDecoder.BLOCK_LENGTH, 0);
        commit.participants().forEach(_ -> {});
        int length = commit.skipEffects();
        visitor.visitCommit(commit, new EffectList().wrap(entry, commit.limit() - length, length));
        yield commit.limit();
      }
      case PROTOBUF -> {
        var command =
            new ProtobufCommandDecoder()
                .wrap(entry, offset, ProtobufCommandDecoder.BLOCK_LENGTH, 0);
        int length = command.skipCommand();
        visitor.visitProtobufCommand(entry, command.limit() - length, length);
        yield command.limit();
      }
      case FOLD -> {
        var fold = new FoldCommandDecoder().wrap(entry, offset, FoldCommandDecoder.BLOCK_LENGTH, 0);
        fold.skipKey();
        yield fold.limit();
      }
      case WATERMARK -> offset + WatermarkCommandDecoder.BLOCK_LENGTH;
      case NULL_VAL ->
          throw new VerifyException("the command at offset=" + offset + " has no type");
    };
  }
}
