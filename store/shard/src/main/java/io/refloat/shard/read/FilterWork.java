package io.refloat.shard.read;

import io.refloat.filter.ByteRegex;
import io.refloat.filter.FilterMeter;
import io.refloat.filter.InvalidFilterException;
import io.refloat.filter.ServerPatternLimits;
import io.refloat.shard.cells.ByteReader;
import io.refloat.shard.cells.StoredCell;
import io.refloat.shard.file.ReadScope;
import io.refloat.shard.model.BytePattern;
import io.refloat.shard.model.InvalidRequestException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Counts what a read's filters cost as moves of its cursors. So a costly pattern leaves a network
 * thread or a shard's lock, lets others run and ends at its deadline, as any long read does.
 */
final class FilterWork implements FilterMeter {
  /** A test of the bytes from one index up to another. */
  interface ValueTest {
    boolean accepts(byte[] bytes, int from, int to);
  }

  private static final int STEPS_PER_MOVE = 64;

  private final ReadScope scope;
  private long steps;

  FilterWork(ReadScope scope) {
    this.scope = scope;
  }

  @Nullable ByteRegex compile(@Nullable BytePattern pattern) {
    try {
      return pattern == null
          ? null
          : ByteRegex.compile(
              pattern.regex(), pattern.anywhere(), ServerPatternLimits.MAX_INSTRUCTIONS, this);
    } catch (InvalidFilterException e) {
      throw new InvalidRequestException(String.valueOf(e.getMessage()));
    }
  }

  boolean matches(ByteRegex regex, ByteBuffer bytes) {
    if (regex.stepsPerByte() * bytes.remaining() > ServerPatternLimits.MAX_STEPS_PER_MATCH) {
      throw new InvalidRequestException(
          "a regular expression of this size is matched against at most %d bytes, and a value has %d"
              .formatted(
                  ServerPatternLimits.MAX_STEPS_PER_MATCH / regex.stepsPerByte(),
                  bytes.remaining()));
    }
    return regex.matches(bytes, this);
  }

  /** A value that lies in chunks is fetched, and counted for as long as it is held. */
  boolean testValue(StoredCell put, ValueTest test) {
    if (!put.isChunked()) {
      ByteReader value = put.value();
      return test.accepts(value.array(), value.position(), value.position() + value.remaining());
    }
    allocate(put.valueBytes());
    compute(put.valueBytes() / Long.BYTES);
    boolean accepted = test.accepts(put.copyValue(), 0, put.valueBytes());
    scope.adjustCursors(-put.valueBytes());
    return accepted;
  }

  long moves() {
    return steps / STEPS_PER_MOVE;
  }

  @Override
  public void compute(long more) {
    long before = moves();
    steps += more;
    scope.noteMoves(moves() - before);
  }

  @Override
  public void allocate(long bytes) {
    scope.adjustCursors(bytes);
  }
}
