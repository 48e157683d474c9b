package io.refloat.server;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.grpc.Status;
import io.refloat.protocol.Limits;
import io.refloat.protocol.control.HostingGrpc;
import io.refloat.protocol.data.Change;
import io.refloat.protocol.data.DataGrpc;
import io.refloat.protocol.data.Get;
import io.refloat.protocol.data.Mutation;
import io.refloat.protocol.data.Outcome;
import io.refloat.protocol.data.Put;
import io.refloat.protocol.data.ReadRequest;
import io.refloat.protocol.data.Refusal;
import io.refloat.protocol.data.Refusal.Reason;
import io.refloat.protocol.data.WriteRequest;
import io.refloat.protocol.table.KeyRange;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Requests that are hostile or merely large may be refused, but leave the server whole. */
class ExcessTest {
  private static final int SHARDS = 64;
  private static final int CLIENTS = 1_000;

  @Test
  void evenATinyServerTakesTheLargestValueAndCompactsIt() {
    Testbed.run(
        1,
        bed -> {
          TestServer tiny = bed.server("a", settings -> settings.withHeap(64 << 20));
          String largest = "v".repeat(Limits.MAX_VALUE_BYTES);
          ShardRecord shard = bed.newShardOn(tiny);

          for (int row = 0; row < 5; row++) {
            tiny.put(shard, "r" + row, largest);
            bed.move(shard, tiny, tiny);
          }
          bed.await("a compaction", () -> tiny.inspect().getCompactions() > 0);

          assertThat(tiny.valueOf(shard, "r0")).hasSameSizeAs(largest);
        });
  }

  @Test
  void aCrowdOfClientsCannotFillTheHeapWithTheRetryMemoryOfManyShards() {
    Testbed.run(
        1,
        bed -> {
          TestServer server = bed.server("a", settings -> settings.withHeap(32 << 20));
          List<ShardRecord> shards =
              Stream.generate(() -> bed.newShardOn(server)).limit(SHARDS).toList();
          List<WriteRequest> requests =
              IntStream.rangeClosed(1, CLIENTS)
                  .mapToObj(
                      client -> {
                        var request =
                            WriteRequest.newBuilder().setClientId(client).setFinishedBelow(1);
                        shards.forEach(
                            shard -> request.addChanges(bed.changes.put(shard, "r", "v")));
                        return request.build();
                      })
                  .toList();
          requests.forEach(request -> server.send(DataGrpc.getWriteMethod(), request).join());
          bed.sleep(Duration.ofSeconds(1));

          // No shard is near its own limit, but together they would take half of the heap.
          assertThat(
                  server
                      .send(DataGrpc.getWriteMethod(), requests.get(CLIENTS / 2))
                      .join()
                      .getOutcomesList())
              .allMatch(outcome -> outcome.getRefusal().getReason() == Reason.FORGOTTEN);
          assertThat(
                  server
                      .send(DataGrpc.getWriteMethod(), requests.getLast())
                      .join()
                      .getOutcomesList())
              .containsOnly(Outcome.getDefaultInstance());
        });
  }

  @Test
  void aStampThatNoLaterOneCouldPassIsRefused() {
    Testbed.runWithShard(
        1,
        (bed, server, shard) -> {
          Change last =
              bed.changes.put(shard, "r", "v").toBuilder().setStamp(Long.MAX_VALUE).build();
          assertThat(server.write(last).getRefusal().getReason()).isEqualTo(Reason.INVALID);
        });
  }

  @Test
  void anIncrementOfManyLargeCellsDoesNotReadThemAllIntoMemory() {
    Testbed.runWithShard(
        1,
        (bed, server, shard) -> {
          Change.Builder increments = bed.changes.increment(shard, "r", 1).toBuilder();
          ByteString large = ByteString.copyFrom(new byte[5 << 20]);
          for (int i = 0; i < 9; i++) {
            ByteString qualifier = copyFromUtf8("q" + i);
            var put = Put.newBuilder().setFamily("f").setQualifier(qualifier).setValue(large);
            assertThat(
                    server
                        .write(bed.changes.of(shard, "r", Mutation.newBuilder().setPut(put)))
                        .hasRefusal())
                .isFalse();
            increments
                .addMutationsBuilder()
                .getIncrementBuilder()
                .setFamily("f")
                .setQualifier(qualifier);
          }

          Refusal refusal = server.write(increments.build()).getRefusal();

          assertThat(refusal.getReason()).isEqualTo(Reason.INVALID);
          assertThat(refusal.getMessage()).contains("too large to be counters");
        });
  }

  @Test
  void aBatchOfCountlessItemsIsRefusedAsAWhole() {
    Testbed.runWithShard(
        1,
        (_, server, _) -> {
          var write =
              WriteRequest.newBuilder()
                  .addAllChanges(nCopies(100_001, Change.getDefaultInstance()));
          var read =
              ReadRequest.newBuilder().addAllGets(nCopies(100_001, Get.getDefaultInstance()));

          assertThat(server.statusOf(DataGrpc.getWriteMethod(), write.build()))
              .isEqualTo(Status.Code.INVALID_ARGUMENT);
          assertThat(server.statusOf(DataGrpc.getReadMethod(), read.build()))
              .isEqualTo(Status.Code.INVALID_ARGUMENT);
        });
  }

  @Test
  void reportsThatHavePiledUpAreSentInCallsOfBoundedSize() {
    Testbed.run(
        1,
        bed -> {
          TestServer server = bed.server("a");
          String row = "k".repeat(Limits.MAX_ROW_KEY_BYTES);
          var range =
              KeyRange.newBuilder()
                  .setStart(copyFromUtf8(row))
                  .setEnd(copyFromUtf8(row.replace('k', 'l')))
                  .build();
          bed.coordinator.recordsFiles = false;
          for (int i = 0; i < 400; i++) {
            ShardRecord shard = bed.assign(bed.newShard(Testbed.TABLE.getId(), range), server);
            server.obey(shard.open());
            server.put(shard, row, "v");
            server.begin(shard.flush(1));
          }
          bed.coordinator.recordsFiles = true;

          bed.await("all are recorded", () -> server.inspect().getUnflushedEdits() == 0);
          assertThat(bed.coordinator.largestReportBytes).isLessThan(2 << 20);
        });
  }

  @Test
  void aServerWhoseReportCanNeverBeRecordedGivesUpItsShards() {
    Testbed.runWithShard(
        1,
        (bed, server, shard) -> {
          long first = server.incarnation();
          server.put(shard, "r", "v");
          bed.coordinator.rejectsReports = true;

          server.statusOf(HostingGrpc.getCommandMethod(), server.request(shard.flush(1)).build());

          bed.await("it joins again", () -> server.incarnation() > first);
        });
  }

  @Test
  void aCallFromAGenerationThatNeverWasCostsAtMostOneIncarnation() {
    Testbed.run(
        1,
        bed -> {
          TestServer server = bed.server("a");
          long first = server.incarnation();
          server.command(
              server.request().setTo(server.addressee().toBuilder().setGeneration(1_000)));

          bed.coordinator.dismissed.add(first);
          bed.await("it joins again", () -> server.incarnation() > first);

          server.put(bed.newShardOn(server), "r", "v");
        });
  }
}
