package io.refloat.gateway.filter;

import static io.refloat.gateway.calls.CallStatuses.invalid;

import com.google.protobuf.ByteString;
import io.refloat.client.Regex;
import io.refloat.filter.ByteRegex;
import io.refloat.filter.FilterMeter;
import io.refloat.filter.InvalidFilterException;
import io.refloat.filter.ServerPatternLimits;
import io.refloat.protocol.Limits;
import java.util.Optional;

/** A pattern as Bigtable means it: it must match all of the bytes, and a dot matches no newline. */
record BigtableRegex(ByteString pattern) {
  private static final long MAX_INSTRUCTIONS = 60_000;
  private static final ByteString FLAGS = ByteString.copyFromUtf8("(?-s)");

  ByteRegex compile(FilterMeter meter) {
    try {
      return ByteRegex.compile(withFlags().toByteArray(), false, MAX_INSTRUCTIONS, meter);
    } catch (InvalidFilterException e) {
      throw invalid(String.valueOf(e.getMessage()));
    }
  }

  /** The only bytes that it matches, if that is plain. */
  Optional<ByteString> literal() {
    return ByteRegex.literalOf(pattern.toByteArray()).map(ByteString::copyFrom);
  }

  /** Whether servers are sure to take it, for anything of up to so many bytes. It must be valid. */
  boolean suitsServers(int longestBytes) {
    long instructions = ByteRegex.instructionsOf(withFlags().toByteArray());
    return withFlags().size() <= Limits.MAX_PATTERN_BYTES
        && instructions <= ServerPatternLimits.MAX_INSTRUCTIONS
        && instructions * longestBytes <= ServerPatternLimits.MAX_STEPS_PER_MATCH;
  }

  Regex forServers() {
    return Regex.whole(withFlags());
  }

  private ByteString withFlags() {
    return FLAGS.concat(pattern);
  }
}
