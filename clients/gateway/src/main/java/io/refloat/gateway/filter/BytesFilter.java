package io.refloat.gateway.filter;

import com.google.protobuf.ByteString;
import io.refloat.protocol.Limits;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What servers can be asked of a qualifier or a value: that it lie in one interval and match one
 * pattern.
 */
record BytesFilter(ByteInterval interval, @Nullable BigtableRegex regex) {
  static final BytesFilter ANY = new BytesFilter(ByteInterval.ALL, null);

  /** Empty unless its bounds are short, since they are sent with every read. */
  static Optional<BytesFilter> within(ByteInterval interval) {
    return !interval.isEmpty() && interval.longerBound() <= Limits.MAX_QUALIFIER_BYTES
        ? Optional.of(new BytesFilter(interval, null))
        : Optional.empty();
  }

  /** Empty unless servers take the pattern for anything of up to so many bytes. */
  static Optional<BytesFilter> matching(ByteString pattern, int longestBytes) {
    var regex = new BigtableRegex(pattern);
    return regex.suitsServers(longestBytes)
        ? Optional.of(new BytesFilter(ByteInterval.ALL, regex))
        : Optional.empty();
  }

  /** Empty if servers cannot be asked for both at once. */
  Optional<BytesFilter> and(BytesFilter other) {
    ByteInterval both = interval.intersect(other.interval);
    return both.isEmpty() || (regex != null && other.regex != null && !regex.equals(other.regex))
        ? Optional.empty()
        : Optional.of(new BytesFilter(both, regex != null ? regex : other.regex));
  }

  /** It passes all that either does, and more unless the two are equal. */
  BytesFilter orMore(BytesFilter other) {
    return new BytesFilter(
        interval.span(other.interval), Objects.equals(regex, other.regex) ? regex : null);
  }

  ByteString from() {
    return interval.start();
  }

  /** Empty for no bound. */
  ByteString until() {
    return Objects.requireNonNullElse(interval.end(), ByteString.EMPTY);
  }
}
