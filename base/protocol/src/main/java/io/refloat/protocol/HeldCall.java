package io.refloat.protocol;

import io.grpc.CallOptions;
import java.time.Duration;

/** The option of a call that its peer holds until it has news. */
public final class HeldCall {
  /**
   * For how long a call's peer may rightly say nothing. Until then it causes no pings, which from
   * thousands of clients would be most of a coordinator's work. While another peer is silent it is
   * watched like any call, since the news that it holds may then be needed.
   */
  public static final CallOptions.Key<Duration> FOR = CallOptions.Key.create("held for");

  private HeldCall() {}
}
