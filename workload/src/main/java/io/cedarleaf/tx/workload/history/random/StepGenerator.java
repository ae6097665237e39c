package io.cedarleaf.tx.workload.history.random;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.CounterBounds;
import io.cedarleaf.tx.api.EntryPositions;
import io.cedarleaf.tx.api.ItemRange;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.Versions;
import io.cedarleaf.tx.api.proto.EntryPosition;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.api.proto.LogEntry;
import io.cedarleaf.tx.api.proto.RecordKind;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.api.proto.Version;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** The random choices of one session. Most steps fit the last record read, so that many commit. */
final class StepGenerator {
  private static final int MAX_VALUE_BYTES = 20_000;

  private final KeySpace keySpace;
  private final RandomGenerator random;
  private final int sessionIndex;
  private int valueCount;

  StepGenerator(KeySpace keySpace, RandomGenerator random, int sessionIndex) {
    this.keySpace = keySpace;
    this.random = random;
    this.sessionIndex = sessionIndex;
  }

  KeySpace getKeySpace() {
    return keySpace;
  }

  RandomGenerator getRandom() {
    return random;
  }

  boolean drawPercent(int percent) {
    return random.nextInt(100) < percent;
  }

  /** Returns one to four keys, which may repeat. */
  List<Key> drawKeys() {
    List<Key> keys = new ArrayList<>();
    for (int count = random.nextInt(1, 5); count > 0; count--) {
      keys.add(keySpace.drawKey(random));
    }
    return keys;
  }

  /** Returns steps on each of keys, and sometimes a range check or a permanent key's step. */
  List<Step> drawSteps(List<Key> keys) {
    List<Step> steps = new ArrayList<>();
    for (Key key : keys) {
      KeyRecord record = keySpace.getLastRecord(key);
      RecordKind kind = record.getKind();
      do {
        if (drawPercent(20)) {
          steps.add(Steps.check(key, drawCondition(record)));
        } else if (drawPercent(12)) {
          steps.add(Steps.delete(key, drawCondition(record)));
          kind = RecordKind.ABSENT;
        } else if (drawPercent(kind == RecordKind.LOG ? 30 : 1)) {
          steps.add(drawTrim(key));
        } else {
          if (kind == RecordKind.ABSENT || drawPercent(2)) {
            kind = RecordKind.forNumber(random.nextInt(1, 4));
          }
          steps.add(drawWrite(key, kind, record));
        }
      } while (drawPercent(20));
    }
    while (drawPercent(10)) {
      ItemRange range =
          keySpace.drawRange(keys.get(random.nextInt(keys.size())).getPartition(), random);
      steps.add(random.nextInt(steps.size() + 1), Steps.deleteRange(range));
    }
    long snapshot = keySpace.drawTimestamp(random, 2);
    if (drawPercent(12) && snapshot != 0) {
      steps.add(Steps.checkRange(keySpace.drawRange(random), snapshot));
    }
    if (drawPercent(3)) {
      Key counter = keySpace.drawPermanentCounter(random);
      steps.add(Steps.check(counter, drawCondition(keySpace.getLastRecord(counter))));
    }
    if (drawPercent(25)) {
      steps.addAll(drawCommutingSteps());
    }
    return steps;
  }

  /** Returns only adds and appends, where no condition can hide a duplicate. */
  List<Step> drawCommutingSteps() {
    List<Step> steps = new ArrayList<>();
    for (int count = random.nextInt(1, 4); count > 0; count--) {
      steps.add(
          random.nextBoolean()
              ? Steps.add(keySpace.drawPermanentCounter(random), random.nextLong(1, 1 << 20))
              : Steps.append(keySpace.drawPermanentLog(random), drawValue()));
    }
    return steps;
  }

  /** Returns appends and trims of one log, and sometimes steps on other shards. */
  List<Step> drawTrimmedLogSteps() {
    List<Step> steps = new ArrayList<>(random.nextBoolean() ? drawCommutingSteps() : List.of());
    Key log = keySpace.getTrimmedLog();
    for (int count = random.nextInt(1, 4); count > 0; count--) {
      steps.add(drawPercent(25) ? drawTrim(log) : Steps.append(log, drawValue()));
    }
    return steps;
  }

  /** Returns blind writes of a key that may expire, and sometimes steps on other shards. */
  List<Step> drawExpirySteps() {
    List<Step> steps = new ArrayList<>(random.nextBoolean() ? drawCommutingSteps() : List.of());
    Key key = keySpace.drawExpiringKey(random);
    do {
      steps.add(
          switch (random.nextInt(10)) {
            case 0 -> Steps.put(key, drawValue(), Versions.ANY);
            case 1 -> Steps.delete(key, Versions.ANY);
            case 2 -> Steps.deleteRange(ItemRange.ofPrefix(key.getPartition(), key.getItem()));
            default ->
                Steps.put(
                    key,
                    drawValue(),
                    Versions.ANY,
                    Duration.ofSeconds(drawPercent(85) ? 1 : 3_600));
          });
    } while (drawPercent(20));
    return steps;
  }

  /** Returns a small add to the quota, mostly with bounds, and steps on other shards. */
  List<Step> drawQuotaSteps() {
    List<Step> steps = new ArrayList<>(drawCommutingSteps());
    steps.add(
        Steps.add(
            keySpace.getQuota(),
            random.nextLong(-3, 4),
            drawPercent(80) ? drawBounds() : CounterBounds.NONE));
    return steps;
  }

  private CounterBounds drawBounds() {
    return new CounterBounds(
        drawPercent(70) ? -random.nextLong(5) : Long.MIN_VALUE,
        drawPercent(70) ? random.nextLong(5) : Long.MAX_VALUE);
  }

  /** Returns the position of an entry that was last read from key, or the start without one. */
  EntryPosition drawPosition(Key key) {
    List<LogEntry> entries = keySpace.getLastRecord(key).getEntriesList();
    return entries.isEmpty()
        ? EntryPositions.START
        : EntryPositions.of(entries.get(random.nextInt(entries.size())));
  }

  private Step drawTrim(Key key) {
    EntryPosition position = drawPosition(key);
    return position.equals(EntryPositions.START) || random.nextBoolean()
        ? Steps.trimToNewest(key, random.nextInt(1 << random.nextInt(4)))
        : Steps.trimThrough(key, position);
  }

  /** Returns a value that no other step of the run has, or rarely an empty one. */
  ByteString drawValue() {
    if (drawPercent(2)) {
      return ByteString.EMPTY;
    }
    String padding = drawPercent(2) ? createPadding(random.nextInt(MAX_VALUE_BYTES)) : "";
    return ByteString.copyFromUtf8(sessionIndex + "." + ++valueCount + padding);
  }

  /** The Java client compresses hexadecimal digits, but not one repeated character. */
  private static String createPadding(int length) {
    byte[] bytes = new byte[length];
    new SplittableRandom(length).nextBytes(bytes);
    return HexFormat.of().formatHex(bytes).substring(0, length);
  }

  private Step drawWrite(Key key, RecordKind kind, KeyRecord record) {
    return switch (kind) {
      case COUNTER ->
          Steps.add(
              key,
              drawDelta(record.getCounter()),
              drawPercent(25) ? drawBounds() : CounterBounds.NONE);
      case LOG -> Steps.append(key, drawValue());
      default -> Steps.put(key, drawValue(), drawCondition(record));
    };
  }

  private long drawDelta(long counter) {
    if (drawPercent(85)) {
      return random.nextLong(-10, 11);
    }
    // Two concurrent adds of the second kind overflow, though each alone does not.
    long distance = (counter >= 0 ? Long.MAX_VALUE : Long.MIN_VALUE) - counter;
    return random.nextBoolean() ? random.nextLong() : distance / 10 * random.nextInt(6, 11);
  }

  private Version drawCondition(KeyRecord record) {
    if (drawPercent(20)) {
      return Versions.ANY;
    }
    boolean unread = !record.hasVersion();
    return unread || drawPercent(record.getKind() == RecordKind.ABSENT ? 40 : 2)
        ? Versions.ABSENT
        : record.getVersion();
  }
}
