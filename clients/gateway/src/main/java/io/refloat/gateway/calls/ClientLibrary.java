package io.refloat.gateway.calls;

import io.grpc.Metadata;
import io.grpc.internal.GrpcUtil;
import java.util.Objects;
import java.util.regex.Pattern;

/** What made a call, as far as that changes what its request means. Its user agent tells. */
public enum ClientLibrary {
  /** One that speaks Bigtable's API as it is. */
  PLAIN,
  /** Any of these, behind a proxy that has replaced the user agent. */
  UNKNOWN,
  /** HBase's API over Bigtable, which shows and takes only milliseconds. */
  HBASE,
  /** The same before version 2.10, which sends a reversed scan as a forward one. */
  HBASE_THAT_DROPS_REVERSAL;

  /** A program with an old library adds this to its user agent, if it never reverses a scan. */
  public static final String FORWARD_ONLY = "forward-scans-only";

  private static final Pattern ANY_GRPC = Pattern.compile("(?i)grpc|tonic|bigtable");
  private static final Pattern ANY_HBASE = Pattern.compile("bigtable-hbase/|,hbase-\\d");

  /** The second form is how the versions 1.x name themselves. */
  private static final Pattern OLD_HBASE =
      Pattern.compile("bigtable-hbase/(1|2\\.\\d)\\.|,hbase-\\d");

  static ClientLibrary of(Metadata headers) {
    String agent = Objects.requireNonNullElse(headers.get(GrpcUtil.USER_AGENT_KEY), "");
    if (!ANY_HBASE.matcher(agent).find()) {
      return agent.isEmpty() || ANY_GRPC.matcher(agent).find() ? PLAIN : UNKNOWN;
    }
    return OLD_HBASE.matcher(agent).find() && !agent.contains(FORWARD_ONLY)
        ? HBASE_THAT_DROPS_REVERSAL
        : HBASE;
  }

  public boolean isHBase() {
    return this == HBASE || this == HBASE_THAT_DROPS_REVERSAL;
  }

  public boolean mayBeHBase() {
    return this != PLAIN;
  }
}
