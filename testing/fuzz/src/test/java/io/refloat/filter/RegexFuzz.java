package io.refloat.filter;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.refloat.fuzz.FuzzTarget;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * The input as a key of a few bytes and then a pattern. A seek must never pass a key that matches.
 */
public final class RegexFuzz implements FuzzTarget, FilterMeter {
  private static final int KEY_BYTES = 4;

  @Override
  public void decode(byte[] input) {
    byte[] key = Arrays.copyOf(input, Math.min(input.length, KEY_BYTES));
    byte[] pattern = Arrays.copyOfRange(input, key.length, input.length);
    try {
      for (boolean anywhere : List.of(false, true)) {
        var regex =
            ByteRegex.compile(pattern, anywhere, ServerPatternLimits.MAX_INSTRUCTIONS, this);
        if (regex.matches(ByteBuffer.wrap(key), this) && !regex.head().fits(key)) {
          throw new AssertionError("a match does not fit its pattern's head");
        }
      }
    } catch (InvalidFilterException _) {
      // The caller is told.
    }
  }

  @Override
  public List<byte[]> seeds() {
    return Stream.of("ab.d", "(?s)^.{2}\\Qcd\\E$", "\\x61[a-c]\\w(d|e)+", "x|(?i)AB\\C*")
        .map(it -> ("abcd" + it).getBytes(ISO_8859_1))
        .toList();
  }

  @Override
  public void compute(long steps) {}

  @Override
  public void allocate(long bytes) {}
}
