package io.refloat.hbase.differential;

import static org.apache.hadoop.hbase.util.Bytes.toBytes;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.apache.hadoop.hbase.CompareOperator;
import org.apache.hadoop.hbase.io.TimeRange;

/** The parts of requests. There are few of each, so that they collide. */
final class Dice {
  /** Each keeps as many versions as its place in this list, from 1. */
  static final List<String> FAMILIES = List.of("d", "e", "f");

  static final List<String> ROWS =
      IntStream.range(0, 96)
          .mapToObj(i -> "%c%d%d".formatted('h' + i / 24, i / 6 % 4, i % 6))
          .toList();

  static final byte[] COUNTER = toBytes("count");

  private static final long YEAR_2200 = 7_258_118_400_000L;

  private final SplittableRandom random;

  Dice(long seed) {
    random = new SplittableRandom(seed);
  }

  /** From 0 up to but not including the bound. */
  int below(int bound) {
    return random.nextInt(bound);
  }

  boolean oneIn(int cases) {
    return below(cases) == 0;
  }

  byte[] oneOf(String... choices) {
    return toBytes(choices[below(choices.length)]);
  }

  byte[] key() {
    return oneIn(6) ? oneOf("a00", "i19", "j15x", "z99") : toBytes(ROWS.get(below(ROWS.size())));
  }

  byte[] family() {
    return toBytes(FAMILIES.get(below(FAMILIES.size())));
  }

  /** Never empty: HBase's "next column" after that one depends on where its files' blocks end. */
  byte[] qualifier() {
    return oneOf("count", "s", "s1", "s2", "t", "\u00fc");
  }

  byte[] value() {
    return oneIn(8) ? toBytes((long) below(3)) : oneOf("", "m", "M", "mm", "n", "\u00ff");
  }

  /** Mostly long ago, but also in the future, or reversed as programs do to sort by age. */
  long time() {
    if (oneIn(16)) {
      return (oneIn(3) ? Long.MAX_VALUE - 500 : YEAR_2200) + below(3);
    }
    return below(8);
  }

  TimeRange times() {
    long from = below(7);
    return TimeRange.between(from, oneIn(3) ? Long.MAX_VALUE : from + below(6));
  }

  @SuppressWarnings("EnumOrdinal") // any but the last, NO_OP
  CompareOperator operator() {
    return oneIn(4) ? CompareOperator.EQUAL : CompareOperator.values()[below(6)];
  }
}
