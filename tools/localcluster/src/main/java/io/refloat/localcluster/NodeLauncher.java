package io.refloat.localcluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.refloat.protocol.Address;
import io.refloat.protocol.security.AccessRole;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Starts a node with the {@code refloat run} command that an operator would type. */
record NodeLauncher(ClusterFolder folder, Site site) {
  /** Comes before a launch, and never returns if the node's disk hangs. */
  void prepareDisk(Node node) throws IOException {
    Path data = folder.data(node);
    if (Files.isSymbolicLink(data) && !Files.exists(data)) {
      throw new IOException(data + " is a link to a disk that is not mounted, or is gone");
    }
    Files.createDirectories(data);
  }

  OsProcess launch(Node node, Function<List<String>, ProcessBuilder> session) throws IOException {
    Files.createDirectories(folder.logs());
    List<String> command = refloatCommand(node);
    command.addAll(0, site.prefix(node));
    command.addAll(arguments(node));

    ProcessBuilder builder = session.apply(command);
    builder.environment().putAll(site.environment());
    Process process =
        builder
            .directory(folder.home(node).toFile())
            .redirectOutput(Redirect.appendTo(folder.log(node).toFile()))
            .start();
    process.getOutputStream().close();
    return new OsProcess(process.toHandle());
  }

  /** The words that stand for {@code refloat}, with the node's options for the JVM. */
  private List<String> refloatCommand(Node node) throws IOException {
    String mark = ProcessTable.mark(folder) + node.name();
    var options = new ArrayList<String>();
    options.add("-XX:ErrorFile=" + folder.logs().resolve(node.name() + "-crash.log"));
    options.addAll(site.jvmOptions(node));
    Optional<Path> launcher = site.launcher(node);
    if (launcher.isPresent()) {
      options.addFirst(mark);
      if (options.stream().anyMatch(option -> option.contains(" "))) {
        throw new IOException("another build needs a folder with no space in its path");
      }
      String variable = "REFLOAT_JAVA_OPTS=" + String.join(" ", options);
      return new ArrayList<>(List.of("env", variable, launcher.get().toString()));
    }
    List<String> command = Jvm.nodeCommand(folder.home(node).resolve("jvm.options"));
    command.add(1, mark);
    command.addAll(options);
    command.add(Jvm.MAIN_CLASS);
    return command;
  }

  /** Throws if the node would refuse its options. It may be running meanwhile. */
  void check(Node node) throws IOException, InterruptedException {
    Files.createDirectories(folder.logs());
    Path home = Files.isDirectory(folder.home(node)) ? folder.home(node) : folder.root();
    try (var options = new TrialOptions(site.jvmOptions(node), home)) {
      check(node, options.words(), home);
    }
  }

  private void check(Node node, List<String> jvmOptions, Path home)
      throws IOException, InterruptedException {
    List<String> command = Jvm.nodeCommand(folder.root().resolve("check.options"));
    command.addAll(jvmOptions);
    command.addAll(List.of("-XX:-AlwaysPreTouch", Jvm.MAIN_CLASS));
    command.addAll(arguments(node));
    command.add("--check");
    Process process = Jvm.attached(command).directory(home.toFile()).start();
    String said = new String(process.getInputStream().readAllBytes(), UTF_8).strip();
    if (process.waitFor() != 0) {
      throw new IllegalStateException(
          "%s could not start with these options, so the old ones stay: %s"
              .formatted(node, said.replace("refloat: ", "").replace('\n', ' ')));
    }
  }

  List<String> arguments(Node node) {
    StorageKind storage = site.hdfs().isPresent() ? StorageKind.HDFS : StorageKind.FILE_SERVICE;
    var words = new ArrayList<>(List.of("run", storage.commandOf(node.role())));
    words.add("--name=" + node.name());
    words.add("--rack=" + node.rack());
    words.add("--listen=" + site.listen(node));
    if (!site.listen(node).equals(node.address())) {
      words.add("--advertise=" + node.address());
    }
    if (node.role() != Role.GATEWAY) {
      words.add(
          site.hdfs().map(it -> "--storage=" + it).orElse("--catalog=" + joined(site.catalog())));
    }
    words.addAll(
        switch (node.role()) {
          case CATALOG, FILE_NODE -> List.of("--data-dir=" + folder.data(node));
          case COORDINATOR -> List.<String>of();
          case SERVER, GATEWAY -> List.of("--coordinators=" + joined(site.coordinators()));
        });
    folder.credentials(AccessRole.NODE).ifPresent(tls -> words.add("--tls-dir=" + tls));
    words.addAll(site.arguments(node));
    return words;
  }

  private static String joined(List<Address> addresses) {
    return addresses.stream().map(Address::toString).collect(Collectors.joining(","));
  }
}
