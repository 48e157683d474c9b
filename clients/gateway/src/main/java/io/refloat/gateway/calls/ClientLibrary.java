package io.refloat.gateway.calls;

import static io.refloat.gateway.calls.CallStatuses.failure;

import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.internal.GrpcUtil;
import java.util.Objects;
import java.util.regex.Pattern;

/**
 * What made a call, as its user agent tells. {@code bigtable-hbase} turns some of HBase's requests
 * into other valid ones, so no answer to it can be trusted, and it is refused. See
 * journal/decisions/no-hbase-adapter.md.
 */
enum ClientLibrary {
  /** One that speaks Bigtable's API as it is. */
  PLAIN,
  /** HBase's API over Bigtable. */
  HBASE,
  /** Either, behind a proxy that has replaced the user agent. */
  UNKNOWN;

  private static final Pattern ANY_GRPC = Pattern.compile("(?i)grpc|tonic|bigtable");

  /** The second form is how the versions 1.x name themselves. */
  private static final Pattern ANY_HBASE = Pattern.compile("bigtable-hbase/|,hbase-\\d");

  static ClientLibrary of(Metadata headers) {
    String agent = Objects.requireNonNullElse(headers.get(GrpcUtil.USER_AGENT_KEY), "");
    if (ANY_HBASE.matcher(agent).find()) {
      return HBASE;
    }
    return agent.isEmpty() || ANY_GRPC.matcher(agent).find() ? PLAIN : UNKNOWN;
  }

  /** Throws with a code after which no library tries again. */
  void checkServed() {
    switch (this) {
      case PLAIN -> {}
      case HBASE ->
          throw failure(
              Status.FAILED_PRECONDITION,
              "bigtable-hbase alters requests, so Refloat does not serve it. Use refloat-hbase"
                  + " (clients/hbase) in its place, as docs/using/from-hbase.md describes");
      case UNKNOWN ->
          throw failure(
              Status.FAILED_PRECONDITION,
              "the user agent names no gRPC library, so this may be bigtable-hbase, which Refloat"
                  + " does not serve. Have your proxy pass the caller's user agent on");
    }
  }
}
