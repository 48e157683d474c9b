package io.refloat.client;

import io.refloat.protocol.Limits;
import java.time.Duration;
import java.util.Objects;

/**
 * A client's bounds.
 *
 * @param timeout how long a request is retried. The default covers the 60 s within which a lost
 *     server's shards are back, and 31 s to detect the slowest trouble. A row that comes in pieces
 *     has it once for all of them.
 * @param maxOutstandingBytes the memory for unanswered requests. Beyond it a new one fails at once,
 *     with {@code OVERLOADED}.
 * @param clusterId the only cluster that may be used, as {@code status} shows it, or 0 for the one
 *     that the coordinators agree on
 * @param caller the name by which a busy server gives this program its share. The default is the
 *     variable {@code REFLOAT_CALLER}, or else empty. With TLS, servers go by the certificate's
 *     name
 * @param lowPriority whether a busy server should give it only a small share, as suits a backfill
 */
public record ClientOptions(
    Duration timeout,
    long maxOutstandingBytes,
    long clusterId,
    String caller,
    boolean lowPriority) {
  /** As good as for ever, and its nanoseconds still fit in a long. */
  private static final Duration LONGEST_TIMEOUT = Duration.ofDays(3_650);

  public static final ClientOptions DEFAULT =
      new ClientOptions(
          Duration.ofSeconds(100),
          256 << 20,
          0,
          Objects.requireNonNullElse(System.getenv("REFLOAT_CALLER"), ""),
          false);

  public ClientOptions {
    if (timeout.isNegative() || timeout.isZero() || maxOutstandingBytes <= 0) {
      throw new IllegalArgumentException("the timeout and the memory bound must be positive");
    }
    if (caller.length() > Limits.MAX_NAME_LENGTH) {
      throw new IllegalArgumentException(
          "a caller's name has at most " + Limits.MAX_NAME_LENGTH + " characters");
    }
    timeout = timeout.compareTo(LONGEST_TIMEOUT) < 0 ? timeout : LONGEST_TIMEOUT;
  }

  public ClientOptions withTimeout(Duration timeout) {
    return new ClientOptions(timeout, maxOutstandingBytes, clusterId, caller, lowPriority);
  }

  public ClientOptions withMaxOutstandingBytes(long maxOutstandingBytes) {
    return new ClientOptions(timeout, maxOutstandingBytes, clusterId, caller, lowPriority);
  }

  public ClientOptions withClusterId(long clusterId) {
    return new ClientOptions(timeout, maxOutstandingBytes, clusterId, caller, lowPriority);
  }

  public ClientOptions withCaller(String caller) {
    return new ClientOptions(timeout, maxOutstandingBytes, clusterId, caller, lowPriority);
  }

  public ClientOptions withLowPriority(boolean lowPriority) {
    return new ClientOptions(timeout, maxOutstandingBytes, clusterId, caller, lowPriority);
  }
}
