package io.refloat.gateway.filter;

import com.google.protobuf.ByteString;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What servers can be asked of a qualifier or a value: that it lie in one interval and match one
 * pattern.
 */
record BytesFilter(ByteInterval interval, @Nullable BigtableRegex regex) {
  static final BytesFilter ANY = new BytesFilter(ByteInterval.ALL, null);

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
