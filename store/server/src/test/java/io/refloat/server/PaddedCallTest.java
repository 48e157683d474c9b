package io.refloat.server;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.UnknownFieldSet;
import io.refloat.protocol.data.DataGrpc;
import io.refloat.protocol.data.WriteRequest;
import io.refloat.storage.memory.Faults.Call;
import io.refloat.storage.memory.Faults.Fate;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PaddedCallTest {
  /** They take under a kilobyte on the wire, and fifty times that as objects. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void fieldsThatNoBuildKnowsCountAgainstTheMemoryOfRequests(boolean areNested) {
    Testbed.runWithShard(
        1,
        (bed, server, shard) -> {
          var slowly = new Fate.Succeed(ofSeconds(1), ofSeconds(1));
          server.storage().inject((call, _) -> call == Call.APPEND ? slowly : Fate.PROMPT);
          var padding = UnknownFieldSet.newBuilder();
          for (int field = 0; field < 240; field++) {
            padding.addField(
                1_000 + field, UnknownFieldSet.Field.newBuilder().addVarint(1).build());
          }
          var request = WriteRequest.newBuilder();
          (areNested ? request.getOriginBuilder() : request).setUnknownFields(padding.build());
          request.addChanges(bed.changes.put(shard, "r", "v"));

          var reply = server.send(DataGrpc.getWriteMethod(), request.build());
          bed.sleep(ofMillis(100));

          assertThat(
                  server
                      .node()
                      .metrics()
                      .value("refloat_memory_budget_used_bytes", "use", "request"))
              .isGreaterThan(40_000);
          assertThat(reply.join().getOutcomes(0).hasRefusal()).isFalse();
        });
  }
}
