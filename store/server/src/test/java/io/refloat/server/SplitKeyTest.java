package io.refloat.server;

import static io.refloat.server.Testbed.NEVER;
import static io.refloat.server.Testbed.PLENTY;
import static io.refloat.server.Testbed.flushingAt;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.environment.Timeouts;
import io.refloat.protocol.control.ChooseSplitKeyReply;
import io.refloat.protocol.control.ChooseSplitKeyRequest;
import io.refloat.protocol.control.HostingGrpc;
import io.refloat.storage.memory.Faults;
import java.time.Duration;
import java.util.Base64;
import org.junit.jupiter.api.Test;

/** A server's advice on where to split a shard. */
class SplitKeyTest {
  @Test
  void aShardWithManyFilesOnSlowStorageFindsItsMiddleBeforeTheCoordinatorGivesUp() {
    Testbed.run(
        1,
        bed -> {
          TestServer server = bed.server("a", flushingAt(PLENTY, PLENTY, PLENTY, NEVER));
          ShardRecord shard = bed.newShard();
          var value = new byte[15_000];
          for (int file = 0; file < 20; file++) {
            ShardRecord part = bed.newShardOn(server); // as by merges, so that nothing is compacted
            for (int row = 10; row < 50; row++) {
              bed.simulation.random().nextBytes(value);
              server.put(part, row + "-" + file, Base64.getEncoder().encodeToString(value));
            }
            server.obey(part.close());
            shard.files.addAll(part.files);
          }
          TestServer owner = bed.server("b");
          owner.storage().inject(new Testbed.Gate(Faults.Call.COMMIT_FILE, ""));
          owner.obey(bed.assign(shard, owner).open());
          var slowly = new Faults.Fate.Succeed(Duration.ofMillis(100), Duration.ZERO);
          owner.storage().inject(Faults.on(Faults.Call.READ_FILE, "", slowly));
          var request = ChooseSplitKeyRequest.newBuilder().setShardId(shard.id);
          request.getToBuilder().setIncarnation(owner.incarnation()).setGeneration(1);

          ChooseSplitKeyReply reply =
              bed.simulation
                  .driver()
                  .network()
                  .call(
                      owner.server().address(),
                      HostingGrpc.getChooseSplitKeyMethod(),
                      request.build(),
                      Timeouts.DEFAULT.giveUp())
                  .join();

          assertThat(reply.getKey().toStringUtf8()).isBetween("27", "33");
          assertThat(reply.getBytes()).isBetween(12_000_000L, 17_000_000L);
        });
  }
}
