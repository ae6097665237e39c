package io.cedarleaf.tx.workload;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.concurrent.TimeUnit;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;

/** A latency histogram in which a failure has infinite latency. Not thread-safe. */
final class Latencies {
  /** The latency of a failed request. */
  static final long INFINITE_NANOS = Long.MAX_VALUE;

  private static final long INFINITE_MICROS = TimeUnit.HOURS.toMicros(1);

  private final Histogram histogram;

  /** Creates a histogram that is exact to 0.1%. */
  Latencies() {
    this(3);
  }

  private Latencies(int significantDigitCount) {
    histogram = new Histogram(INFINITE_MICROS, significantDigitCount);
  }

  /** Returns a histogram that is exact to 1%, and several times smaller when encoded. */
  static Latencies createCoarse() {
    return new Latencies(2);
  }

  /** Adds results of encodeHistogram, and returns this. */
  Latencies addHistograms(Iterable<ByteString> encodedHistograms) {
    for (ByteString encoded : encodedHistograms) {
      try {
        histogram.add(
            Histogram.decodeFromCompressedByteBuffer(ByteBuffer.wrap(encoded.toByteArray()), 0));
      } catch (DataFormatException exception) {
        throw new IllegalArgumentException("a latency histogram is corrupt", exception);
      }
    }
    return this;
  }

  void recordLatency(long nanos) {
    histogram.recordValue(Math.clamp(nanos / 1_000, 0, INFINITE_MICROS));
  }

  long getFailureCount() {
    return histogram.getCountAtValue(INFINITE_MICROS);
  }

  long getSuccessCount() {
    return histogram.getTotalCount() - getFailureCount();
  }

  /** Returns 0 if the histogram is empty. */
  double getPercentileMillis(double percentile) {
    long micros = histogram.getValueAtPercentile(percentile);
    return micros >= INFINITE_MICROS ? Double.POSITIVE_INFINITY : micros / 1e3;
  }

  ByteString encodeHistogram() {
    ByteBuffer buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
    return ByteString.copyFrom(buffer.array(), 0, histogram.encodeIntoCompressedByteBuffer(buffer));
  }
}
