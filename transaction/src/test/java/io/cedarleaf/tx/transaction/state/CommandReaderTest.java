package io.cedarleaf.tx.transaction.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.storage.key.EncodedKey;
import io.cedarleaf.tx.transaction.sbe.CommandType;
import io.cedarleaf.tx.transaction.sbe.CommitCommandDecoder;
import io.cedarleaf.tx.transaction.sbe.CommitCommandEncoder;
import io.cedarleaf.tx.transaction.sbe.ResolveCommandDecoder;
import io.cedarleaf.tx.transaction.sbe.ResolveCommandEncoder;
import io.cedarleaf.tx.transaction.sbe.ValidateCommandDecoder;
import io.cedarleaf.tx.transaction.sbe.ValidateCommandEncoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.IntUnaryOperator;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.junit.jupiter.api.Test;

class CommandReaderTest {
  private static final long[] EXTREME_VALUES = {0, 1, -1, 64, Long.MIN_VALUE, Long.MAX_VALUE};
  private static final EncodedKey KEY = EncodedKey.encodeKey(Steps.key("p", "i"));

  private final Random random = new Random(1);
  private final EntryWriter writer = new EntryWriter();
  private final CommandReader reader = new CommandReader();
  private final List<Long> expectedValues = new ArrayList<>();
  private final ExpandableArrayBuffer oldEntry = new ExpandableArrayBuffer();
  private int oldLength = 1;

  @Test
  void readsEveryFieldOfConsecutiveEntries() {
    for (int entryCount = 0; entryCount < 200; entryCount++) {
      for (int saveCount = 0; saveCount <= entryCount % 3; saveCount++) {
        writer.writeValidation(
            drawLong(), drawLong(), drawLong(), drawLong(), drawLong(), drawLong(), drawEffects());
        writer.writeResolution(
            drawLong(), drawLong(), drawLong(), drawLong(), drawLong(), drawLong(), drawFlag());
        writer.writeCommit(
            drawLong(), drawLong(), drawLong(), drawLong(), drawParticipants(), drawEffects());
      }
      DirectBuffer entry = writer.takeEntry();

      assertThat(readValues(entry, entry.capacity())).isEqualTo(expectedValues);
      expectedValues.clear();
    }
  }

  @Test
  void readsEveryFieldOfFormat2() {
    oldEntry.putByte(0, (byte) 2);
    for (int saveCount = 0; saveCount < 20; saveCount++) {
      appendOldCommand(CommandType.VALIDATE, this::encodeOldValidation);
      appendOldCommand(CommandType.RESOLVE, this::encodeOldResolution);
      appendOldCommand(CommandType.COMMIT, this::encodeOldCommit);
    }

    assertThat(readValues(oldEntry, oldLength)).isEqualTo(expectedValues);
  }

  @Test
  void writesSimilarResolutionsInHalfTheirFixedSize() {
    long timestamp = 1L << 53;
    for (int index = 0; index < 10; index++) {
      long idHigh = (1L << 57) + random.nextInt(1 << 19);
      writer.writeResolution(
          idHigh, random.nextLong(), 2, random.nextInt(1 << 19), 5_000 + index, timestamp, false);
      timestamp += 4_096;
    }

    assertThat(writer.takeEntry().capacity())
        .isLessThan(10 * ResolveCommandDecoder.BLOCK_LENGTH / 2);
  }

  private void appendOldCommand(CommandType type, IntUnaryOperator encoder) {
    oldEntry.putByte(oldLength, (byte) type.value());
    oldLength = encoder.applyAsInt(oldLength + 1);
  }

  private int encodeOldValidation(int offset) {
    var command = new ValidateCommandEncoder().wrap(oldEntry, offset);
    command.idHigh(drawLong()).idLow(drawLong()).attemptTerm(drawLong());
    command.attemptSequence(drawLong()).priority(drawLong()).minCommitTimestamp(drawLong());
    EffectList effects = drawEffects();
    return command.putEffects(effects.getBuffer(), 0, effects.getLength()).limit();
  }

  private int encodeOldResolution(int offset) {
    var command = new ResolveCommandEncoder().wrap(oldEntry, offset);
    command.idHigh(drawLong()).idLow(drawLong()).attemptTerm(drawLong());
    command.attemptSequence(drawLong()).logIndex(drawLong()).commitTimestamp(drawLong());
    command.flags().clear().isFinal(drawFlag());
    return command.limit();
  }

  private int encodeOldCommit(int offset) {
    var command = new CommitCommandEncoder().wrap(oldEntry, offset);
    command.idHigh(drawLong()).idLow(drawLong()).fingerprint(drawLong());
    command.commitTimestamp(drawLong());
    ParticipantList participants = drawParticipants();
    command.attemptTerm(participants.attemptTerm).attemptSequence(participants.attemptSequence);
    var group = command.participantsCount(participants.getCount());
    for (int index = 0; index < participants.getCount(); index++) {
      group.next().logIndex(participants.getLogIndex(index)).shard(participants.getShard(index));
    }
    EffectList effects = drawEffects();
    return command.putEffects(effects.getBuffer(), 0, effects.getLength()).limit();
  }

  private List<Long> readValues(DirectBuffer entry, int length) {
    var values = new ArrayList<Long>();
    for (reader.wrap(entry, 0, length); reader.hasCommand(); ) {
      CommandType type = reader.readCommand();
      if (type == CommandType.VALIDATE) {
        ValidateCommandDecoder command = reader.validation;
        values.addAll(List.of(command.idHigh(), command.idLow(), command.attemptTerm()));
        values.addAll(
            List.of(command.attemptSequence(), command.priority(), command.minCommitTimestamp()));
        assertThat(command.effectsLength()).isEqualTo(reader.effects.getLength());
      } else if (type == CommandType.RESOLVE) {
        ResolveCommandDecoder command = reader.resolution;
        values.addAll(List.of(command.idHigh(), command.idLow(), command.attemptTerm()));
        values.addAll(
            List.of(command.attemptSequence(), command.logIndex(), command.commitTimestamp()));
        values.add(command.flags().isFinal() ? 1L : 0L);
      } else {
        CommitCommandDecoder command = reader.commit;
        values.addAll(List.of(command.idHigh(), command.idLow(), command.fingerprint()));
        values.addAll(
            List.of(command.commitTimestamp(), command.attemptTerm(), command.attemptSequence()));
        for (int index = 0; index < reader.participants.getCount(); index++) {
          values.add((long) reader.participants.getShard(index));
          values.add(reader.participants.getLogIndex(index));
        }
      }
      while (reader.effects.next()) {
        values.add(reader.effects.getDelta());
      }
    }
    return values;
  }

  private long expectValue(long value) {
    expectedValues.add(value);
    return value;
  }

  private long drawLong() {
    return expectValue(
        random.nextBoolean()
            ? EXTREME_VALUES[random.nextInt(EXTREME_VALUES.length)]
            : random.nextLong() >> random.nextInt(Long.SIZE));
  }

  private boolean drawFlag() {
    return expectValue(random.nextInt(2)) == 1;
  }

  private ParticipantList drawParticipants() {
    var participants = new ParticipantList().reset(drawLong(), drawLong());
    for (int count = random.nextInt(4); count > 0; count--) {
      participants.addParticipant((int) expectValue(random.nextInt(100_000)), drawLong());
    }
    return participants;
  }

  private EffectList drawEffects() {
    var effects = new EffectWriter();
    for (int count = random.nextInt(8); count > 0; count--) {
      effects.writeDelta(KEY, drawLong());
    }
    return effects.takeEffects();
  }
}
