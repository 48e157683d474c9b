package io.refloat.drill.simulated;

import static java.time.Duration.ofDays;
import static java.time.Duration.ofHours;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.refloat.drill.simulated.Machines.Machine;
import io.refloat.drill.simulated.Machines.Storage;
import io.refloat.drill.simulated.TimedCluster.Script;
import io.refloat.environment.clock.ClockLimits;
import io.refloat.protocol.Address;
import io.refloat.protocol.clock.ClientClocksGrpc;
import io.refloat.protocol.clock.CompareRequest;
import io.refloat.protocol.clock.NodeReading;
import io.refloat.protocol.data.DataGrpc;
import io.refloat.protocol.data.WriteRequest;
import io.refloat.simulation.Simulation;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a caller makes up about its clock harms no other caller's cells. */
class FalseClocksTest {
  private static final long YEAR = ClockLimits.micros(ofDays(365));
  private static final Address SERVER = new Address("machine-1", 2);

  @Test
  void readingsThatWouldOverflowExpireNothing() {
    run(
        1,
        Storage.ON_THE_SAME_MACHINES,
        ofDays(30),
        cluster -> {
          long process = compare(cluster, 1, 0, 0, 0).join().getProcess();
          for (int client = 2; client < 8; client++) {
            if (client % 2 == 0) {
              compare(cluster, client, process, Long.MAX_VALUE, Long.MIN_VALUE).join();
            }
            long reading = client % 2 == 0 ? Long.MAX_VALUE : Long.MIN_VALUE;
            for (int i = 0; i < 2; i++) {
              compare(cluster, client, process, reading, client % 2 == 0 ? YEAR : 1).join();
            }
            cluster.sleep(ofSeconds(3));

            assertThat(cluster.has("r")).as("after client %d", client).isTrue();
          }
        });
  }

  @Test
  void timeThatOtherMachinesHaveConfirmedCannotBeDisputedLater() {
    run(
        3,
        Storage.ON_THE_SAME_MACHINES,
        ofSeconds(50),
        cluster -> {
          long process = showAStoppedClockWhileAlone(cluster, 0);
          cluster.sleep(ofSeconds(35));
          showAStoppedClockWhileAlone(cluster, process);
          cluster.sleep(ofSeconds(20));

          assertThat(cluster.has("r")).isFalse();
        });
  }

  @ParameterizedTest
  @CsvSource({"3, 1, ON_THE_SAME_MACHINES", "3, 1, WITHOUT_CLOCKS", "5, 2, ON_THE_SAME_MACHINES"})
  void aWriterCannotVouchForAWallClockThatMostMachinesBelie(
      int machines, int wrong, Storage storage) {
    run(
        machines,
        storage,
        ofDays(30),
        cluster -> {
          cluster.machines.all.stream().limit(wrong).forEach(it -> it.setClockError(ofHours(1)));
          cluster.sleep(ofSeconds(5));
          var write =
              WriteRequest.newBuilder()
                  .setClientId(7)
                  .setMachine(7)
                  .setTimeSeenMicros(cluster.simulation.driver().wallMicros())
                  .setSinceSeenMicros(ClockLimits.micros(ofHours(1)));
          write
              .addChangesBuilder()
              .setShardId(cluster.machines.client.admin().shardSizes("t").getFirst().getShardId())
              .setRow(ByteString.copyFromUtf8("own"))
              .setNumber(1)
              .setStamp(1)
              .addMutationsBuilder()
              .getPutBuilder()
              .setFamily("f");

          cluster
              .simulation
              .driver()
              .network()
              .call(SERVER, DataGrpc.getWriteMethod(), write.build(), ofSeconds(10))
              .join();

          assertThat(cluster.errorOfANewTimestamp()).as("at once").isZero();
          cluster.sleep(ofSeconds(15));
          assertThat(cluster.errorOfANewTimestamp()).as("later").isZero();
        });
  }

  /** Pauses the other machines meanwhile. Returns the server's process. */
  private static long showAStoppedClockWhileAlone(TimedCluster cluster, long process)
      throws InterruptedException {
    Machine first = cluster.machines.all.getFirst();
    var others =
        cluster.machines.all.stream().skip(1).flatMap(it -> it.processes().stream()).toList();
    others.forEach(it -> it.pause());
    cluster.sleep(Duration.ofMillis(600));
    compare(cluster, 1, process, Long.MAX_VALUE, 1).join();
    long told = compare(cluster, 1, process, Long.MAX_VALUE, 1).join().getProcess();
    others.forEach(it -> it.resume());
    assertThat(told).as("%s compared clocks", first).isNotZero();
    return told;
  }

  private static CompletableFuture<NodeReading> compare(
      TimedCluster cluster, long client, long process, long reading, long shown) {
    var request =
        CompareRequest.newBuilder()
            .setClient(client)
            .setMonotonicMicros(shown)
            .setLast(NodeReading.newBuilder().setProcess(process).setMicros(reading));
    return cluster
        .simulation
        .driver()
        .network()
        .call(SERVER, ClientClocksGrpc.getCompareMethod(), request.build(), ofSeconds(10))
        .exceptionally(_ -> NodeReading.getDefaultInstance());
  }

  /** Begins just after the row {@code r} was put, on the first machine. */
  private static void run(int machines, Storage storage, Duration age, Script script) {
    Simulation.run(
        1,
        it -> {
          var cluster = new TimedCluster(it, new Machines(it, machines, storage), age);
          if (!cluster.ownerOfTheTable().host().equals(SERVER.host())) {
            cluster.moveTo(cluster.machines.all.getFirst());
          }
          cluster.put("r");
          script.run(cluster);
        });
  }
}
