package io.refloat.s3;

import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;

/** SeaweedFS, as a process on loopback. */
record S3Server(Process process, String endpoint, Path log) implements AutoCloseable {
  static final String ACCESS_KEY = "test-key";
  static final String SECRET_KEY = "test-secret";

  /** For scripts/test-release.sh. Prints what a client needs, and serves until its input ends. */
  static void main(String[] arguments) throws IOException, InterruptedException {
    try (S3Server server = start(Path.of(arguments[0]))) {
      System.out.println(String.join(" ", server.endpoint, ACCESS_KEY, SECRET_KEY));
      System.in.transferTo(OutputStream.nullOutputStream());
    }
  }

  /** It has the bucket {@code backups}, and this process's SDK is pointed at it. */
  static S3Server start(Path folder) throws IOException, InterruptedException {
    Process install =
        new ProcessBuilder("../../scripts/install-s3-server").redirectErrorStream(true).start();
    String printed = install.inputReader().readAllAsString();
    require(install.waitFor() == 0, printed);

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
    var server = new S3Server(builder.start(), "http://127.0.0.1:" + port, log);
    Runtime.getRuntime().addShutdownHook(new Thread(server::close));
    server.makeBucket();
    return server;
  }

  private void makeBucket() throws IOException, InterruptedException {
    System.setProperty("aws.disableEc2Metadata", "true");
    System.setProperty("aws.endpointUrlS3", endpoint);
    System.setProperty("aws.region", "us-east-1");
    System.setProperty("aws.accessKeyId", ACCESS_KEY);
    System.setProperty("aws.secretAccessKey", SECRET_KEY);
    try (S3Client client = S3Client.create()) {
      require(
          client
              .serviceClientConfiguration()
              .endpointOverride()
              .equals(Optional.of(URI.create(endpoint))),
          "the SDK has another endpoint");
      await(() -> client.createBucket(it -> it.bucket("backups")));
      await(
          () ->
              client.putObject(it -> it.bucket("backups").key("up"), RequestBody.fromString("!")));
    }
  }

  private void await(Runnable call) throws IOException, InterruptedException {
    while (true) {
      try {
        call.run();
        return;
      } catch (SdkException e) {
        require(process.isAlive(), e + "\n" + Files.readString(log));
        Thread.sleep(Duration.ofMillis(100));
      }
    }
  }

  private static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw new AssertionError(otherwise);
    }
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
