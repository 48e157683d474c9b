package io.refloat.client;

import java.time.Duration;

/**
 * A client's bounds.
 *
 * @param timeout how long a request is retried. The default covers the 60 s within which a lost
 *     server's shards are back, and 10 s to detect the loss. A row that comes in pieces has it once
 *     for all of them. While a server is overloaded, a request that would wait behind others for
 *     over half of it fails at once, with {@code OVERLOADED}. That becomes an eighth once the
 *     overload has lasted for a whole timeout, and is all of it just after an outage.
 * @param maxOutstandingBytes the memory for unanswered requests. Beyond it a new one fails at once,
 *     with {@code OVERLOADED}.
 * @param clusterId the only cluster that may be used, as {@code status} shows it, or 0 for the one
 *     that the coordinators agree on
 */
public record ClientOptions(Duration timeout, long maxOutstandingBytes, long clusterId) {
  /** As good as for ever, and its nanoseconds still fit in a long. */
  private static final Duration LONGEST_TIMEOUT = Duration.ofDays(3_650);

  public static final ClientOptions DEFAULT =
      new ClientOptions(Duration.ofSeconds(70), 256 << 20, 0);

  public ClientOptions {
    if (timeout.isNegative() || timeout.isZero() || maxOutstandingBytes <= 0) {
      throw new IllegalArgumentException("the timeout and the memory bound must be positive");
    }
    timeout = timeout.compareTo(LONGEST_TIMEOUT) < 0 ? timeout : LONGEST_TIMEOUT;
  }

  public ClientOptions withTimeout(Duration timeout) {
    return new ClientOptions(timeout, maxOutstandingBytes, clusterId);
  }

  public ClientOptions withMaxOutstandingBytes(long maxOutstandingBytes) {
    return new ClientOptions(timeout, maxOutstandingBytes, clusterId);
  }

  public ClientOptions withClusterId(long clusterId) {
    return new ClientOptions(timeout, maxOutstandingBytes, clusterId);
  }
}
