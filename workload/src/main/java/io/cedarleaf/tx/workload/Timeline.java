package io.cedarleaf.tx.workload;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.cedarleaf.tx.workload.proto.CommitGap;
import io.cedarleaf.tx.workload.proto.CpuSample;
import io.cedarleaf.tx.workload.proto.TimelineHeader;
import io.cedarleaf.tx.workload.proto.TimelineSecond;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;

/** The contents of one generator's timeline file. */
final class Timeline {
  final TimelineHeader header;
  final NavigableMap<Long, TimelineSecond> seconds = new TreeMap<>();

  /** Unix milliseconds by shard. The ranges are open, so that adjacent gaps stay apart. */
  final Map<Integer, RangeSet<Long>> gaps = new TreeMap<>();

  /** By node ID, oldest first. */
  final Map<Integer, List<CpuSample>> cpuSamples = new TreeMap<>();

  private Timeline(TimelineHeader header) {
    this.header = header;
  }

  /** Reads file up to its last complete second, so that its generator may still be running. */
  static Timeline readFile(Path file) throws IOException {
    try (InputStream input = new BufferedInputStream(Files.newInputStream(file))) {
      var timeline = new Timeline(readHeader(file, input));
      try {
        for (TimelineSecond second = TimelineSecond.parseDelimitedFrom(input);
            second != null;
            second = TimelineSecond.parseDelimitedFrom(input)) {
          timeline.addSecond(second);
        }
      } catch (InvalidProtocolBufferException exception) {
        checkArgument(input.read() < 0, "%s is corrupt: %s", file, exception.getMessage());
      }
      checkArgument(!timeline.seconds.isEmpty(), "%s does not contain a second of load", file);
      return timeline;
    }
  }

  RangeSet<Long> getGaps(int shard) {
    return gaps.getOrDefault(shard, ImmutableRangeSet.of());
  }

  Stream<ByteString> streamHistograms(
      long startSecond, long endSecond, Function<TimelineSecond, ByteString> getHistogram) {
    return seconds.subMap(startSecond, endSecond).values().stream().map(getHistogram);
  }

  private static TimelineHeader readHeader(Path file, InputStream input) throws IOException {
    try {
      TimelineHeader header = TimelineHeader.parseDelimitedFrom(input);
      checkArgument(
          header != null && header.getFormatVersion() == TimelineRecorder.FORMAT_VERSION,
          "%s is not a timeline file of format version %s",
          file,
          TimelineRecorder.FORMAT_VERSION);
      return header;
    } catch (InvalidProtocolBufferException exception) {
      throw new IllegalArgumentException(file + " is not a timeline file", exception);
    }
  }

  private void addSecond(TimelineSecond second) {
    seconds.put(second.getSecond(), second);
    for (CommitGap gap : second.getGapsList()) {
      gaps.computeIfAbsent(gap.getShard(), _ -> TreeRangeSet.create())
          .add(Range.open(gap.getStartMillis(), gap.getStartMillis() + gap.getDurationMillis()));
    }
    for (CpuSample sample : second.getCpuSamplesList()) {
      cpuSamples.computeIfAbsent(sample.getNodeId(), _ -> new ArrayList<>()).add(sample);
    }
  }
}
