package io.refloat.gateway.data;

import static io.refloat.gateway.calls.CallStatuses.invalid;

import com.google.bigtable.v2.Idempotency;
import com.google.protobuf.ByteString;
import io.refloat.environment.Environment;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/**
 * What a caller sends alike with each attempt at a write, so that it is applied once.
 *
 * @param firstSentMillis 0 if the caller accepts a second effect once the first is forgotten
 */
record IdempotencyToken(ByteString token, long firstSentMillis) {
  private static final int LEAST_BYTES = 8;

  /** A shard that forgets a token no longer vouches for any that was sent before it. */
  private static final long MOST_SECONDS_AHEAD = 60;

  /** Empty if the caller has sent none. Throws if it cannot protect its write. */
  static Optional<IdempotencyToken> of(Idempotency given, Environment environment) {
    if (given.equals(Idempotency.getDefaultInstance())) {
      return Optional.empty();
    }

    if (given.getToken().size() < LEAST_BYTES) {
      throw invalid("an idempotency token has at least " + LEAST_BYTES + " bytes");
    }
    long start = given.getStartTime().getSeconds();
    if (start < 0
        || start > TimeUnit.MICROSECONDS.toSeconds(environment.wallMicros()) + MOST_SECONDS_AHEAD) {
      throw invalid("an idempotency token's start_time lies in the future, or before 1970");
    }
    return Optional.of(new IdempotencyToken(given.getToken(), TimeUnit.SECONDS.toMillis(start)));
  }
}
