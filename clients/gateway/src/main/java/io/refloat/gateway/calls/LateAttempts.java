package io.refloat.gateway.calls;

import com.google.bigtable.v2.FeatureFlags;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.primitives.Longs;
import com.google.protobuf.Any;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.rpc.Code;
import com.google.rpc.RetryInfo;
import com.google.rpc.Status;
import io.grpc.Attributes;
import io.grpc.Metadata;
import io.grpc.StatusRuntimeException;
import io.grpc.protobuf.StatusProto;
import io.refloat.environment.Environment;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * Finds how much of its timeout an attempt has spent on its way here. One that seems late may only
 * have a clock that is behind, which {@link GatewayCall#beginChange} settles by a ping. But a proxy
 * answers pings itself. Its callers are asked to come again at once with a cookie, which proves
 * that the next attempt is no older than this answer.
 */
final class LateAttempts {
  private static final Metadata.Key<String> BEGAN = key("bigtable-client-attempt-epoch-usec");
  private static final Metadata.Key<String> ATTEMPT = key("bigtable-attempt");
  private static final Metadata.Key<String> FEATURES = key("bigtable-features");
  private static final List<Metadata.Key<String>> OF_PROXIES =
      List.of(key("x-forwarded-for"), key("x-forwarded-proto"), key("forwarded"), key("via"));

  /** Far beyond any clock, and far from overflowing. */
  private static final long LATEST_MICROS = 1L << 61;

  private static final String WHY =
      "the gateway has not begun this one, because it was held up on its way or its caller's clock is behind";

  private final Environment environment;

  /** Clients return any trailer with this prefix. The rest tells this gateway's from others'. */
  private final Metadata.Key<String> cookie;

  /** The connections that were lately given cookies, by their values. */
  private final Cache<Long, CallerClock> asked =
      CacheBuilder.newBuilder().maximumSize(1_024).build();

  LateAttempts(Environment environment) {
    this.environment = environment;
    cookie = key("x-goog-cbt-cookie-" + Long.toHexString(environment.secureRandom().nextLong()));
  }

  /** What was left of the timeout on arrival. Throws the answer to one that must come again. */
  Duration timeLeft(Duration timeout, long arrivedNanos, Metadata headers, Attributes connection) {
    long began = beganMicros(headers);
    if (began < 0) {
      return timeout;
    }
    CallerClock clock = Objects.requireNonNull(connection.get(CallerClock.OF_CONNECTION));
    OptionalLong proof = number(headers, cookie);
    proof.ifPresent(
        nanos ->
            Optional.ofNullable(asked.getIfPresent(nanos)).ifPresent(CallerClock::noteCameAgain));
    if (OF_PROXIES.stream().noneMatch(headers::containsKey)) {
      Duration likely = clock.likelyDelayOf(began, arrivedNanos, proof);
      // With no time left the ping proves too little: a proxy that adds no header may answer it.
      if (likely.compareTo(timeout) < 0) {
        if (clock.asksForProof(likely, timeout) && proof.isEmpty()) {
          throw comeAgain(clock);
        }
        clock.noteOnTime();
        return timeout.minus(likely);
      }
    }
    Duration delay = clock.delayOf(began, arrivedNanos, proof);
    if (delay.compareTo(timeout.dividedBy(2)) <= 0) {
      clock.noteOnTime();
      return timeout.minus(delay);
    }
    if (!returnsCookies(headers)) {
      clock.noteLateWithoutProof(delay);
    }
    throw comeAgain(clock);
  }

  /** When the attempt began by its caller's wall clock, or a negative number if it does not say. */
  static long beganMicros(Metadata headers) {
    long began = number(headers, BEGAN).orElse(-1);
    return began > LATEST_MICROS ? -1 : began;
  }

  /** Whether the caller's library says that it has given up an earlier attempt of this call. */
  static boolean isRetry(Metadata headers) {
    return number(headers, ATTEMPT).orElse(0) > 0;
  }

  /** With RetryInfo, clients also repeat what they otherwise never would, such as an increment. */
  private StatusRuntimeException comeAgain(CallerClock clock) {
    var retry = RetryInfo.newBuilder();
    retry.getRetryDelayBuilder().setNanos(1_000_000);
    var status =
        Status.newBuilder()
            .setCode(Code.UNAVAILABLE_VALUE)
            .setMessage(WHY)
            .addDetails(Any.pack(retry.build()));
    var trailers = new Metadata();
    long now = environment.nanos();
    asked.put(now, clock);
    trailers.put(cookie, Long.toString(now));
    return StatusProto.toStatusRuntimeException(status.build(), trailers);
  }

  private static boolean returnsCookies(Metadata headers) {
    try {
      byte[] flags = Base64.getUrlDecoder().decode(text(headers, FEATURES));
      return FeatureFlags.parseFrom(flags).getRoutingCookie();
    } catch (IllegalArgumentException | InvalidProtocolBufferException _) {
      return false;
    }
  }

  private static OptionalLong number(Metadata headers, Metadata.Key<String> key) {
    Long number = Longs.tryParse(text(headers, key));
    return number == null ? OptionalLong.empty() : OptionalLong.of(number);
  }

  private static String text(Metadata headers, Metadata.Key<String> key) {
    return Objects.requireNonNullElse(headers.get(key), "");
  }

  private static Metadata.Key<String> key(String name) {
    return Metadata.Key.of(name, Metadata.ASCII_STRING_MARSHALLER);
  }
}
