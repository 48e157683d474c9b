package io.refloat.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.protocol.admin.AdminGrpc;
import io.refloat.protocol.admin.LocateReply;
import io.refloat.protocol.admin.LocateRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NameWatchTest {
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  @Test
  void callsFollowANameThoughAnotherNodeAnswersAtItsOldAddress(@TempDir Path folder)
      throws Exception {
    Path hosts = Files.writeString(folder.resolve("hosts"), "127.0.0.2 node\n");
    Process caller =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                "-Djdk.net.hosts.file=" + hosts,
                "-Dsun.net.inetaddr.ttl=0",
                Caller.class.getName())
            .redirectErrorStream(true)
            .start();

    String said = new String(caller.getInputStream().readAllBytes(), UTF_8);

    assertThat(caller.waitFor()).as(said).isZero();
  }

  /** In a JVM of its own, which alone can be given a file of names. */
  static final class Caller {
    public static void main(String[] args) throws Exception {
      try {
        call(Path.of(System.getProperty("jdk.net.hosts.file")));
        System.exit(0);
      } catch (AssertionError | RuntimeException e) {
        System.err.println(e);
        System.exit(1);
      }
    }

    private static void call(Path hosts) throws Exception {
      var network = new GrpcNetwork();
      var atOld = new AtomicInteger();
      var atNew = new AtomicInteger();
      int port = network.listen(new Address("127.0.0.2", 0), counting(atOld)).address().port();
      network.listen(new Address("127.0.0.3", port), counting(atNew));
      var node = new Address("node", port);
      assertThat(answers(network, node)).isTrue();

      Files.writeString(hosts, "");
      for (Instant end = Instant.now().plusSeconds(3); Instant.now().isBefore(end); ) {
        assertThat(answers(network, node)).as("while no name can be looked up").isTrue();
      }

      Files.writeString(hosts, "127.0.0.3 node\n");
      Instant end = Instant.now().plus(PATIENCE);
      while (atNew.get() == 0 && Instant.now().isBefore(end)) {
        answers(network, node);
      }
      assertThat(atNew).as("calls at the name's new address").hasPositiveValue();
    }

    private static boolean answers(Network network, Address node) throws InterruptedException {
      Thread.sleep(20);
      return network
          .call(node, AdminGrpc.getLocateMethod(), LocateRequest.getDefaultInstance(), PATIENCE)
          .handle((reply, failure) -> failure == null)
          .join();
    }

    private static Routes counting(AtomicInteger calls) {
      return new Routes()
          .add(
              AdminGrpc.getLocateMethod(),
              request -> {
                calls.incrementAndGet();
                return completedFuture(LocateReply.getDefaultInstance());
              });
    }
  }
}
