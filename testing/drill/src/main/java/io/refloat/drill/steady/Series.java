package io.refloat.drill.steady;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.SplittableRandom;

/**
 * One made-up time series, with a point every ten seconds, of which one in 200 is missing. Its rows
 * have OpenTSDB's shape: a key of 21 bytes for each hour, and a column for each point. The same
 * seed and number always give the same points. Not thread-safe.
 */
final class Series {
  static final int HOSTS = 200;
  static final int SECONDS_APART = 10;
  static final int TICKS_PER_HOUR = 3600 / SECONDS_APART;
  static final int KEY_BYTES = 21;

  /** A whole hour, early in 2025. */
  private static final long FIRST_SECOND = 1_740_002_400;

  /** How the values move. */
  enum Kind {
    /** A setting or a count of rare errors. */
    FLAT,
    COUNTER,
    /** A whole number that wanders, for half of them in pages of memory. */
    GAUGE,
    /** A double with two decimals. */
    DECIMAL,
    /** A double with all of its digits, as a ratio has. */
    DOUBLE;

    private static Kind atPercentile(int percent) {
      return percent < 25
          ? FLAT
          : percent < 55 ? COUNTER : percent < 75 ? GAUGE : percent < 90 ? DECIMAL : DOUBLE;
    }
  }

  record Point(ByteString row, ByteString qualifier, long micros, ByteString value) {}

  private final int number;
  private final SplittableRandom random;
  private final Kind kind;
  private final int phaseSeconds;
  private final double rate;
  private final long unit;
  private double level;
  private long count;
  private long tick;

  Series(long seed, int number) {
    this.number = number;
    random = new SplittableRandom(seed * 1_000_003 + number).split();
    kind = Kind.atPercentile(random.nextInt(100));
    phaseSeconds = random.nextInt(SECONDS_APART);
    rate = Math.exp(random.nextDouble(0, 14));
    unit = random.nextBoolean() ? 1 : 4096;
    level = random.nextDouble(5, 80);
    count = random.nextLong(1L << 32);
  }

  Kind kind() {
    return kind;
  }

  /** The start of the keys of a metric's series, of which each host has one. */
  static ByteString prefixOf(int metric) {
    return ByteString.copyFrom(ByteBuffer.allocate(Integer.BYTES).putInt(0, metric));
  }

  static ByteString prefixOf(int metric, long tick) {
    int hour = (int) (FIRST_SECOND + tick / TICKS_PER_HOUR * 3600);
    return prefixOf(metric)
        .concat(ByteString.copyFrom(ByteBuffer.allocate(Integer.BYTES).putInt(0, hour)));
  }

  /** No point of that tick is earlier, and all of the tick before are. */
  static long microsOf(long tick) {
    return (FIRST_SECOND + tick * SECONDS_APART) * 1_000_000;
  }

  /** That of the next tick, unless it is missing. */
  Optional<Point> next() {
    long at = tick++;
    long value = nextValue();
    if (random.nextInt(200) == 0) {
      return Optional.empty();
    }
    int host = number % HOSTS;
    ByteBuffer row =
        ByteBuffer.allocate(KEY_BYTES).put(prefixOf(number / HOSTS, at).asReadOnlyByteBuffer());
    row.put((byte) 0).putShort((short) 1).putInt(host).putShort((short) 2).putInt(host % 7);
    long secondOfHour = at % TICKS_PER_HOUR * SECONDS_APART + phaseSeconds;
    int flags = kind == Kind.DECIMAL || kind == Kind.DOUBLE ? 0xf : 0x7;
    return Optional.of(
        new Point(
            ByteString.copyFrom(row.flip()),
            ByteString.copyFrom(
                ByteBuffer.allocate(Short.BYTES).putShort(0, (short) (secondOfHour << 4 | flags))),
            microsOf(at) + phaseSeconds * 1_000_000L,
            ByteString.copyFrom(ByteBuffer.allocate(Long.BYTES).putLong(0, value))));
  }

  private long nextValue() {
    double noise = random.nextGaussian();
    level = Math.abs(level + 2 * noise);
    return switch (kind) {
      case FLAT -> count += random.nextInt(500) == 0 ? 1 : 0;
      case COUNTER ->
          count += Math.max(0, Math.round(rate + noise * (Math.sqrt(rate) + rate / 10)));
      case GAUGE -> unit * (count += Math.round(noise * Math.sqrt(rate)));
      case DECIMAL -> Double.doubleToLongBits(Math.round(level * 100) / 100.0);
      case DOUBLE -> Double.doubleToLongBits(level);
    };
  }
}
