package io.refloat.server;

import static io.refloat.server.Testbed.NEVER;
import static io.refloat.server.Testbed.PLENTY;
import static io.refloat.server.Testbed.flushingAt;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.refloat.knownbug.KnownBug;
import io.refloat.protocol.control.ChooseSplitKeyReply;
import io.refloat.protocol.control.ChooseSplitKeyRequest;
import io.refloat.protocol.control.HostingGrpc;
import io.refloat.protocol.data.Mutation;
import io.refloat.protocol.tenants.CallerLimit;
import io.refloat.protocol.tenants.TenantRules;
import io.refloat.storage.memory.Faults;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The keys that cut a shard for readers, which any reader may ask for. */
class ReadersCutsTest {
  @Test
  void aCutIsNeverTheKeyOfADeletedRow() {
    Testbed.run(
        1,
        bed -> {
          TestServer server = bed.server("a", flushingAt(PLENTY, PLENTY, PLENTY, NEVER));
          ShardRecord shard = filled(bed, server);
          for (int row = 100; row < 300; row++) {
            if (row % 50 != 25) {
              server.write(
                  bed.changes.of(shard, "" + row, Mutation.newBuilder().setDeleteRow(true)));
            }
          }

          assertThat(cut(server, shard, 20).join().getCutsList())
              .map(ByteString::toStringUtf8)
              .containsExactly("125", "175", "225", "275");
        });
  }

  @Test
  void manyCallersCostNoMoreThanOneAndNothingOnceNobodyWaits() {
    Testbed.run(
        1,
        bed -> {
          TestServer first = bed.server("a", flushingAt(PLENTY, PLENTY, PLENTY, NEVER));
          ShardRecord shard = filled(bed, first);
          TestServer cold = bed.server("b");
          bed.move(shard, first, cold);
          Duration read = Duration.ofMillis(500);
          var began = new ArrayList<Duration>();
          Duration start = bed.simulation.elapsed();
          cold.storage()
              .inject(
                  (call, _) -> {
                    if (call != Faults.Call.READ_FILE) {
                      return Faults.Fate.PROMPT;
                    }
                    began.add(bed.simulation.elapsed().minus(start));
                    return new Faults.Fate.Succeed(read, Duration.ZERO);
                  });

          List<CompletableFuture<ChooseSplitKeyReply>> replies =
              Stream.generate(() -> cut(cold, shard, 256)).limit(300).toList();
          replies.forEach(CompletableFuture::join);

          assertThat(bed.simulation.elapsed().minus(start)).isLessThan(Duration.ofSeconds(5));
          bed.sleep(Duration.ofSeconds(30));
          assertThat(began).hasSizeBetween(1, 20).allMatch(it -> it.toSeconds() < 5);
        });
  }

  @Test
  @KnownBug(id = "VG3", failsWith = "cuts while nameless readers are paused")
  void aPauseOfNamelessReadersLeavesOthersTheirCuts() {
    assertThat(cutsWhileReadsArePausedFor("another")).isNotEmpty();
    assertThat(cutsWhileReadsArePausedFor(""))
        .as("cuts while nameless readers are paused")
        .isNotEmpty();
  }

  private static List<ByteString> cutsWhileReadsArePausedFor(String caller) {
    var cuts = new ArrayList<ByteString>();
    Testbed.run(
        1,
        bed -> {
          var rules = TenantRules.newBuilder();
          rules.getStampBuilder().setVersion(1);
          rules.addCallers(CallerLimit.newBuilder().setCaller(caller).setReadsPaused(true));
          bed.coordinator.rules = rules.build();
          TestServer server = bed.server("a", flushingAt(PLENTY, PLENTY, PLENTY, NEVER));
          cuts.addAll(cut(server, filled(bed, server), 8).join().getCutsList());
        });
    return cuts;
  }

  private static ShardRecord filled(Testbed bed, TestServer server) {
    ShardRecord shard = bed.newShardOn(server);
    var value = new byte[15_000];
    for (int row = 100; row < 300; row++) {
      bed.simulation.random().nextBytes(value);
      server.put(shard, "" + row, Base64.getEncoder().encodeToString(value));
    }
    server.obey(shard.flush(1));
    return shard;
  }

  private static CompletableFuture<ChooseSplitKeyReply> cut(
      TestServer server, ShardRecord shard, int parts) {
    var request = ChooseSplitKeyRequest.newBuilder().setTo(server.addressee());
    return server.send(
        HostingGrpc.getChooseSplitKeyMethod(),
        request.setShardId(shard.id).setParts(parts).build());
  }
}
