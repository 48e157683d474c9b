package io.refloat.localcluster;

import static io.refloat.protocol.security.AccessRole.NODE;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.environment.Environment;
import io.refloat.environment.Metrics;
import io.refloat.protocol.Address;
import io.refloat.protocol.Beat;
import io.refloat.protocol.GrpcNetwork;
import io.refloat.protocol.Routes;
import io.refloat.protocol.data.DataGrpc;
import io.refloat.protocol.data.WriteReply;
import io.refloat.protocol.data.WriteRequest;
import io.refloat.protocol.security.AccessRole;
import io.refloat.protocol.security.TlsCredentials;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A port that keeps a beat, over real connections. */
class BeatPortTest {
  private static final Duration PATIENCE = Duration.ofMinutes(1);
  private static final Duration PERIOD = Duration.ofMillis(40);
  private static final int CALLS = 200;

  private final Environment environment = Environment.system();
  private final Set<Thread> forPatient = ConcurrentHashMap.newKeySet();
  private final Set<Thread> forAwaited = ConcurrentHashMap.newKeySet();
  private final AtomicInteger patientTurns = new AtomicInteger();
  private final AtomicBoolean isInTurn = new AtomicBoolean();

  @ParameterizedTest
  @CsvSource({
    "false, false, ADMIN",
    "false, true, ADMIN",
    "true, false, ADMIN",
    "true, true, ADMIN",
    "true, true, NODE"
  })
  void patientWritesAreReadOnceABeatOnAThreadThatNoOtherCallNeeds(
      boolean tls, boolean ownLoops, AccessRole caller, @TempDir Path folder)
      throws IOException, InterruptedException {
    var authority = CertificateAuthority.create(folder, List.of(), Duration.ofDays(1));
    Function<AccessRole, GrpcNetwork> networkOf =
        role ->
            new GrpcNetwork(
                tls ? Optional.of(TlsCredentials.read(authority.folderOf(role))) : Optional.empty(),
                Metrics.NONE);
    try (var server = networkOf.apply(NODE);
        var client = networkOf.apply(caller)) {
      if (ownLoops) {
        server.usePortLoops();
      }
      var routes =
          new Routes()
              .keep(new Beat(PERIOD, environment))
              .add(DataGrpc.getWriteMethod(), request -> note(request, server));
      try (var port = server.listen(new Address("127.0.0.1", 0), routes)) {
        long began = environment.nanos();
        var replies = new ArrayList<CompletableFuture<WriteReply>>();
        for (int i = 0; i < CALLS; i++) {
          var request = WriteRequest.newBuilder().setPatient(i % 10 != 0).build();
          replies.add(client.call(port.address(), DataGrpc.getWriteMethod(), request, PATIENCE));
          environment.sleep(Duration.ofMillis(2));
        }
        replies.forEach(CompletableFuture::join);

        // A look that began in one period may end in the next, beside that one's own.
        assertThat((long) patientTurns.get())
            .isBetween(1L, environment.since(began).dividedBy(PERIOD) + 3);
      }
    }
    assertThat(forPatient).hasSize(1);
    assertThat(forAwaited).isNotEmpty().doesNotContainAnyElementsOf(forPatient);
  }

  private CompletableFuture<WriteReply> note(WriteRequest request, GrpcNetwork server) {
    (request.getPatient() ? forPatient : forAwaited).add(Thread.currentThread());
    if (request.getPatient() && !isInTurn.getAndSet(true)) {
      patientTurns.incrementAndGet();
      server.afterTurn(environment).execute(() -> isInTurn.set(false));
    }
    return completedFuture(WriteReply.getDefaultInstance());
  }
}
