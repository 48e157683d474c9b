package io.refloat.s3;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** SeaweedFS, as a process on loopback. */
record S3Server(Process process, String endpoint, Path log) implements AutoCloseable {
  static final String ACCESS_KEY = "test-key";
  static final String SECRET_KEY = "test-secret";

  static S3Server start(Path folder) throws IOException, InterruptedException {
    Process install =
        new ProcessBuilder("../../scripts/install-s3-server").redirectErrorStream(true).start();
    String printed = install.inputReader().readAllAsString();
    assertThat(install.waitFor()).as(printed).isZero();

    Path identities =
        Files.writeString(
            folder.resolve("s3.json"),
            """
            {"identities": [{"name": "test", "actions": ["Admin"],
              "credentials": [{"accessKey": "%s", "secretKey": "%s"}]}]}
            """
                .formatted(ACCESS_KEY, SECRET_KEY));
    var command =
        new ArrayList<>(
            List.of(
                "target/s3-server/bin/weed",
                "server",
                "-dir=" + folder,
                "-ip=127.0.0.1",
                "-master.telemetry=false",
                "-master.peers=none",
                "-master.volumeSizeLimitMB=100",
                "-volume.max=30",
                "-s3",
                "-s3.port.iceberg=0",
                "-s3.config=" + identities));
    int port = addFreePorts(command);
    Path log = folder.resolve("log");
    var builder =
        new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(log.toFile());
    return new S3Server(builder.start(), "http://127.0.0.1:" + port, log);
  }

  /** Returns that of S3 itself. All are held until the last is chosen, so that they differ. */
  private static int addFreePorts(List<String> command) throws IOException {
    var held = new ArrayList<ServerSocket>();
    for (String role : List.of("s3", "master", "volume", "filer")) {
      for (String option : List.of("port", "port.grpc")) {
        held.add(new ServerSocket(0, 1, InetAddress.getLoopbackAddress()));
        command.add("-%s.%s=%d".formatted(role, option, held.getLast().getLocalPort()));
      }
    }
    for (ServerSocket socket : held) {
      socket.close();
    }
    return held.getFirst().getLocalPort();
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
