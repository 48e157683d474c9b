package io.refloat.drill.simulated;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static io.refloat.client.OperationRequest.alterTable;
import static io.refloat.client.OperationRequest.createTable;
import static io.refloat.client.OperationRequest.dropTable;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.grpc.MethodDescriptor;
import io.refloat.client.Cells;
import io.refloat.client.ClientOptions;
import io.refloat.client.Family;
import io.refloat.client.OperationRequest;
import io.refloat.client.RefloatClient;
import io.refloat.client.RowChange;
import io.refloat.protocol.Address;
import io.refloat.protocol.Network;
import io.refloat.protocol.Routes;
import io.refloat.protocol.data.DataGrpc;
import io.refloat.protocol.data.RowPosition;
import io.refloat.protocol.data.ScanReply;
import io.refloat.protocol.data.ScanRequest;
import io.refloat.simulation.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** A row of several replies loses its cells, with no edit, between the pieces of one get. */
class WideRowInstantTest {
  private static final int COLUMNS = 4;
  private static final ByteString ROW = copyFromUtf8("row");
  private static final Duration MAX_AGE = Duration.ofSeconds(20);
  private static final List<Family> FAMILIES =
      List.of(Family.named("f").withMaxAge(MAX_AGE), Family.named("g"));

  @Test
  void cellsThatExpireTogetherAreSeenTogether() {
    assertAllOrNothing(cluster -> cluster.sleep(MAX_AGE));
  }

  @Test
  void soAreThoseOfAFamilyThatIsDropped() {
    assertAllOrNothing(cluster -> run(cluster, alterTable("t", List.of(), List.of("f"))));
  }

  @Test
  void soAreThoseOfATableThatIsDroppedAndCreatedAgain() {
    assertAllOrNothing(
        cluster -> {
          run(cluster, dropTable("t"));
          run(cluster, createTable("t", FAMILIES, List.of()));
        });
  }

  @Test
  void soAreThoseOfATableThatIsTruncated() {
    assertAllOrNothing(
        List.of(Family.named("f")), cluster -> run(cluster, OperationRequest.truncateTable("t")));
  }

  @Test
  void aPositionThatWasAlteredShowsNoDeletedValue() {
    PlainCluster.run(
        cluster -> {
          var table = cluster.create("t", 1);
          table.write(RowChange.of(ROW).put("f", "z", "secret"));
          table.write(RowChange.of(ROW).deleteRow());
          for (String column : List.of("a", "b", "c")) {
            table.write(RowChange.of(ROW).put("f", column, "v".repeat(1 << 20)));
          }
          var request =
              ScanRequest.newBuilder()
                  .setShardId(cluster.client.admin().shards("t").getFirst().id());
          request.getRangeBuilder().setStart(ROW);
          RowPosition given = scan(cluster, request).getCut();
          assertThat(scan(cluster, request.setAfter(given)).getRowsCount()).isOne();

          for (long counter = 0; counter < given.getCounter(); counter++) {
            request.getAfterBuilder().setCounter(counter).setQualifier(copyFromUtf8("y"));

            assertThat(scan(cluster, request).getRowsList()).isEmpty();
          }
        });
  }

  private static ScanReply scan(PlainCluster cluster, ScanRequest.Builder request) {
    Address owner = Address.parse(cluster.ownerOf("t").getAddress());
    return cluster
        .simulation
        .driver()
        .network()
        .call(owner, DataGrpc.getScanMethod(), request.build(), PlainCluster.PATIENCE)
        .join();
  }

  private static void run(PlainCluster cluster, OperationRequest operation) {
    cluster.client.admin().run(operation);
  }

  private static void assertAllOrNothing(PlainCluster.Script betweenPieces) {
    assertAllOrNothing(FAMILIES, betweenPieces);
  }

  private static void assertAllOrNothing(List<Family> families, PlainCluster.Script betweenPieces) {
    PlainCluster.run(
        cluster -> {
          run(cluster, createTable("t", families, List.of()));
          RowChange change = RowChange.of(ROW);
          for (int column = 0; column < COLUMNS; column++) {
            change.put("f", copyFromUtf8("q" + column), ByteString.copyFrom(new byte[1 << 20]));
          }
          cluster.client.table("t").write(change);

          SimulatedNode driver = cluster.simulation.driver();
          var network = new HeldPieces(driver.network());
          var options = ClientOptions.DEFAULT.withTimeout(PlainCluster.PATIENCE);
          var reader =
              RefloatClient.connect(List.of(PlainCluster.COORDINATOR), options, network, driver);
          var get = reader.table("t").getAsync(ROW, Cells.NEWEST);
          cluster.await("a later piece is asked for", network.asked::isDone);
          betweenPieces.run(cluster);
          network.released.complete(null);

          assertThat(get.get().map(row -> row.cells().size()).orElse(0)).isIn(0, COLUMNS);
        });
  }

  /** Holds back the requests for a row's later pieces, and the news that its table is gone. */
  private static final class HeldPieces implements Network {
    final CompletableFuture<Void> asked = new CompletableFuture<>();
    final CompletableFuture<Void> released = new CompletableFuture<>();
    private final Network network;

    HeldPieces(Network network) {
      this.network = network;
    }

    @Override
    public <Q, R> CompletableFuture<R> call(
        Address to, MethodDescriptor<Q, R> method, Q request, Duration timeout) {
      Supplier<CompletableFuture<R>> send = () -> network.call(to, method, request, timeout);
      if (request instanceof ScanRequest scan && scan.hasAfter()) {
        asked.complete(null);
        return released.thenCompose(_ -> send.get());
      }
      return send.get().exceptionallyCompose(_ -> released.thenCompose(_ -> send.get()));
    }

    @Override
    public Listener listen(Address address, Routes routes) {
      return network.listen(address, routes);
    }

    @Override
    public void close() {}
  }
}
