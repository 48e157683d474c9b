package io.refloat.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.protocol.Address;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** A client that runs as a process of its own, and is told nothing but the gateway's address. */
final class ForeignClient implements AutoCloseable {
  private static final String EMULATOR = "BIGTABLE_EMULATOR_HOST";
  private static final Path INSTALLED = Path.of("target", "clients").toAbsolutePath();
  private static final String JAVA =
      Path.of(System.getProperty("java.home"), "bin", "java").toString();

  private final Process process;
  private final BufferedReader output;
  private final Path errors;

  private ForeignClient(Map<String, String> variables, List<String> program, String... arguments)
      throws Exception {
    Process install =
        new ProcessBuilder("../../scripts/install-bigtable-clients")
            .redirectErrorStream(true)
            .start();
    String said = new String(install.getInputStream().readAllBytes(), UTF_8);
    assertThat(install.waitFor()).as(said).isZero();

    var command = new ArrayList<>(program);
    command.addAll(List.of(arguments));
    errors = Files.createTempFile(Path.of("target"), "client", ".log");
    var builder = new ProcessBuilder(command).redirectError(errors.toFile());
    builder.environment().remove(EMULATOR);
    builder.environment().putAll(variables);
    builder.environment().put("NODE_PATH", INSTALLED.resolve("node/node_modules").toString());
    // Or it would ask the network whether it runs in Google's cloud.
    builder.environment().put("METADATA_SERVER_DETECTION", "none");
    builder.environment().put("NO_GCE_CHECK", "true");
    process = builder.start();
    output = process.inputReader(UTF_8);
  }

  static ForeignClient node(Address gateway, String... arguments) throws Exception {
    return new ForeignClient(
        Map.of(EMULATOR, gateway.toString()),
        List.of("node", "src/test/node/client.js"),
        arguments);
  }

  static ForeignClient hbase(Address gateway, String... arguments) throws Exception {
    return hbase("hbase", "test", gateway, arguments);
  }

  /** With bigtable-hbase 2.2.0, which sends a reversed scan as a forward one. */
  static ForeignClient oldHBase(String userAgent, Address gateway, String... arguments)
      throws Exception {
    return hbase("old-hbase", userAgent, gateway, arguments);
  }

  private static ForeignClient hbase(
      String jars, String userAgent, Address gateway, String... arguments) throws Exception {
    List<String> program =
        List.of(
            JAVA,
            "-Xmx512m",
            "-Dgateway=" + gateway,
            "-Dagent=" + userAgent,
            "-XX:TieredStopAtLevel=1",
            "--add-opens=java.base/java.lang=ALL-UNNAMED",
            "-cp",
            INSTALLED.resolve(jars) + "/*",
            "src/test/hbase/HBaseClient.java");
    return new ForeignClient(Map.of(), program, arguments);
  }

  /** Runs LiveCopy.java with the example that it tests, on the client as it is before shading. */
  static ForeignClient liveCopy(Path sources, String... arguments) throws Exception {
    String example = Files.readString(Path.of("../../examples/FromHBase.java"));
    Files.writeString(sources.resolve("FromHBase.java"), example.replace("io.refloat.shaded.", ""));
    Path main =
        Files.copy(Path.of("src/test/hbase/LiveCopy.java"), sources.resolve("LiveCopy.java"));
    String classes =
        System.getProperty("java.class.path") + ":" + INSTALLED.resolve("hbase") + "/*";
    return new ForeignClient(
        Map.of(),
        List.of(JAVA, "-Xmx512m", "-XX:TieredStopAtLevel=1", "-cp", classes, main.toString()),
        arguments);
  }

  /** Waits for its next line, which must begin with {@code start}, and returns the rest of that. */
  String awaitLine(String start) throws IOException {
    String line = output.readLine();
    assertThat(line).as(Files.readString(errors)).startsWith(start);
    return line.substring(start.length()).trim();
  }

  void tellToGoOn() throws IOException {
    process.getOutputStream().write('\n');
    process.getOutputStream().flush();
  }

  void awaitSuccess() throws IOException, InterruptedException {
    assertThat(process.waitFor()).as(Files.readString(errors)).isZero();
  }

  @Override
  public void close() throws IOException {
    process.destroyForcibly();
    Files.delete(errors);
  }
}
