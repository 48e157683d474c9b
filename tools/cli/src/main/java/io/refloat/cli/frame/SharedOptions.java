package io.refloat.cli.frame;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** The options that may stand anywhere in any command. */
final class SharedOptions {
  static final String NAME = "shared";

  final Output output;

  @Option(
      names = "--cluster",
      paramLabel = "WHERE",
      scope = ScopeType.INHERIT,
      order = 1001,
      description =
          "A local cluster's folder, or a cluster's id and coordinators as [ID@]HOST:PORT,... Default: $REFLOAT_CLUSTER,"
              + " or else ./.refloat.")
  @Nullable String cluster;

  /**
   * TLS is off by default. It gains secrecy, and keeps out callers without a certificate of the
   * right role. It is off because it needs certificates, and a node without it listens only on
   * loopback. It costs 0.2 to 0.6 s of a blackout, and about a quarter of the processor time of
   * single writes. Turn it on for any cluster that spans machines. See
   * journal/decisions/security.md.
   */
  @Option(
      names = "--tls-dir",
      paramLabel = "DIR",
      scope = ScopeType.INHERIT,
      order = 1001,
      description =
          "Use mutual TLS, with the ca.crt, tls.crt and tls.key in this folder. Default for a"
              + " client: a local cluster's own, or else $REFLOAT_TLS.")
  @Nullable Path tlsDir;

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      order = 1003,
      description = "Show this help.")
  boolean help;

  SharedOptions(Output output) {
    this.output = output;
  }

  @Option(
      names = "--json",
      scope = ScopeType.INHERIT,
      order = 1002,
      description = "Print one JSON value and nothing else.")
  void json(boolean wanted) {
    if (wanted) {
      output.useJson();
    }
  }
}
