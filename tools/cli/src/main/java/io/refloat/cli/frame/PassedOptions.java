package io.refloat.cli.frame;

import io.refloat.localcluster.Role;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import picocli.CommandLine.Option;

/** Options that a command hands on, unread, to the nodes that it starts. */
public final class PassedOptions {
  @Option(
      names = "--server-option",
      paramLabel = "OPTION",
      description = "For every 'run server', as in --server-option=--gather-ms=0. Repeatable.")
  private List<String> server = new ArrayList<>();

  @Option(
      names = "--coordinator-option",
      paramLabel = "OPTION",
      description = "The same for every coordinator.")
  private List<String> coordinator = new ArrayList<>();

  @Option(
      names = "--file-node-option",
      paramLabel = "OPTION",
      description = "The same for every file node.")
  private List<String> fileNode = new ArrayList<>();

  @Option(
      names = "--catalog-option",
      paramLabel = "OPTION",
      description = "The same for every member of the catalog.")
  private List<String> catalog = new ArrayList<>();

  @Option(
      names = "--gateway-option",
      paramLabel = "OPTION",
      description = "The same for every gateway.")
  private List<String> gateway = new ArrayList<>();

  @Option(
      names = "--server-jvm-option",
      paramLabel = "OPTION",
      description = "For the JVM of every server, as in --server-jvm-option=-Xmx6g. Repeatable.")
  private List<String> serverJvm = new ArrayList<>();

  @Option(
      names = "--jvm-option",
      paramLabel = "OPTION",
      description = "The same for the JVM of every node.")
  private List<String> jvm = new ArrayList<>();

  /** For {@code refloat run ROLE}. */
  public List<String> arguments(Role role) {
    return switch (role) {
      case SERVER -> server;
      case COORDINATOR -> coordinator;
      case FILE_NODE -> fileNode;
      case CATALOG -> catalog;
      case GATEWAY -> gateway;
    };
  }

  public List<String> jvmOptions(Role role) {
    return role == Role.SERVER ? Stream.concat(jvm.stream(), serverJvm.stream()).toList() : jvm;
  }
}
