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

/** A client that runs as a process of its own, and is told nothing but the gateway's address. */
final class ForeignClient implements AutoCloseable {
  private static final Path INSTALLED = Path.of("target", "clients").toAbsolutePath();

  private final Process process;
  private final BufferedReader output;
  private final Path errors;

  private ForeignClient(Address gateway, String... arguments) throws Exception {
    Process install =
        new ProcessBuilder("../../scripts/install-bigtable-clients")
            .redirectErrorStream(true)
            .start();
    String said = new String(install.getInputStream().readAllBytes(), UTF_8);
    assertThat(install.waitFor()).as(said).isZero();

    var command = new ArrayList<>(List.of("node", "src/test/node/client.js"));
    command.addAll(List.of(arguments));
    errors = Files.createTempFile(Path.of("target"), "client", ".log");
    var builder = new ProcessBuilder(command).redirectError(errors.toFile());
    builder.environment().put("BIGTABLE_EMULATOR_HOST", gateway.toString());
    builder.environment().put("NODE_PATH", INSTALLED.resolve("node/node_modules").toString());
    // Or it would ask the network whether it runs in Google's cloud.
    builder.environment().put("METADATA_SERVER_DETECTION", "none");
    process = builder.start();
    output = process.inputReader(UTF_8);
  }

  static ForeignClient node(Address gateway, String... arguments) throws Exception {
    return new ForeignClient(gateway, arguments);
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
