package io.refloat.server;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.refloat.protocol.Address;
import io.refloat.protocol.StorageLayout;
import io.refloat.protocol.control.Addressee;
import io.refloat.protocol.control.CommandRequest;
import io.refloat.protocol.control.CommandResult;
import io.refloat.protocol.control.HostingGrpc;
import io.refloat.protocol.control.InspectReply;
import io.refloat.protocol.control.InspectRequest;
import io.refloat.protocol.control.ShardCommand;
import io.refloat.protocol.data.Change;
import io.refloat.protocol.data.DataGrpc;
import io.refloat.protocol.data.Get;
import io.refloat.protocol.data.Got;
import io.refloat.protocol.data.Outcome;
import io.refloat.protocol.data.ReadRequest;
import io.refloat.protocol.data.ScanReply;
import io.refloat.protocol.data.ScanRequest;
import io.refloat.protocol.data.WriteReply;
import io.refloat.protocol.data.WriteRequest;
import io.refloat.simulation.SimulatedNode;
import io.refloat.storage.StoragePath;
import io.refloat.storage.memory.MemoryStorage;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One simulated server, and the calls that a client or coordinator can make to it. */
record TestServer(Testbed bed, SimulatedNode node, MemoryStorage storage, StorageServer server) {
  private static final Duration PATIENCE = Duration.ofMinutes(5);
  private static final int WAIT_MILLIS = 5_000;

  long incarnation() {
    return bed.coordinator.incarnationOf(node.host());
  }

  StoragePath log() {
    return new StoragePath(StorageLayout.serverLog(incarnation()));
  }

  Addressee addressee() {
    return Addressee.newBuilder().setGeneration(1).setIncarnation(incarnation()).build();
  }

  <Q, R> CompletableFuture<R> send(MethodDescriptor<Q, R> method, Q request) {
    Address address = server.address();
    return bed.simulation.driver().network().call(address, method, request, PATIENCE);
  }

  /** The status with which a call ends. */
  <Q, R> Status.Code statusOf(MethodDescriptor<Q, R> method, Q request) {
    return send(method, request)
        .handle((_, failure) -> failure == null ? Status.OK : Status.fromThrowable(failure))
        .join()
        .getCode();
  }

  CommandRequest.Builder request(ShardCommand... commands) {
    return CommandRequest.newBuilder()
        .setTo(addressee())
        .addSchemas(Testbed.TABLE)
        .addAllDeadLogs(bed.deadLogs)
        .addAllCommands(List.of(commands))
        .setWaitMillis(WAIT_MILLIS);
  }

  List<CommandResult.State> command(CommandRequest.Builder request) {
    return send(HostingGrpc.getCommandMethod(), request.build()).join().getResultsList().stream()
        .map(CommandResult::getState)
        .toList();
  }

  /** Waits a few seconds for the command to end. */
  CommandResult.State command(ShardCommand command) {
    return command(request(command)).getFirst();
  }

  /** Does not wait for the command to end. */
  CommandResult.State begin(ShardCommand command) {
    return command(request(command).setWaitMillis(0)).getFirst();
  }

  void obey(ShardCommand command) {
    assertThat(command(command)).isEqualTo(CommandResult.State.DONE);
  }

  InspectReply inspect() {
    return send(HostingGrpc.getInspectMethod(), InspectRequest.getDefaultInstance()).join();
  }

  CompletableFuture<List<Outcome>> writeAll(List<Change> changes) {
    return send(
            DataGrpc.getWriteMethod(),
            WriteRequest.newBuilder().setClientId(7).addAllChanges(changes).build())
        .thenApply(WriteReply::getOutcomesList);
  }

  CompletableFuture<Outcome> writeLater(Change change) {
    return writeAll(List.of(change)).thenApply(List::getFirst);
  }

  Outcome write(Change change) {
    return writeLater(change).join();
  }

  /** Fails unless the put is acknowledged. */
  void put(ShardRecord shard, String row, String value) {
    assertThat(write(bed.changes.put(shard, row, value))).isEqualTo(Outcome.getDefaultInstance());
  }

  CompletableFuture<Got> readLater(ShardRecord shard, String row) {
    var get = Get.newBuilder().setShardId(shard.id).setRow(copyFromUtf8(row));
    return send(DataGrpc.getReadMethod(), ReadRequest.newBuilder().addGets(get).build())
        .thenApply(reply -> reply.getResults(0));
  }

  Got read(ShardRecord shard, String row) {
    return readLater(shard, row).join();
  }

  /** The row's first value, or null if there is no such row. Fails if the read is refused. */
  @Nullable String valueOf(ShardRecord shard, String row) {
    Got got = read(shard, row);
    assertThat(got.hasRefusal()).as("%s", got).isFalse();
    return got.getRow().getCellsCount() == 0
        ? null
        : got.getRow().getCells(0).getValue().toStringUtf8();
  }

  CompletableFuture<ScanReply> scanLater(ShardRecord shard) {
    return send(
        DataGrpc.getScanMethod(),
        ScanRequest.newBuilder().setShardId(shard.id).setRange(shard.range).build());
  }

  /** Fails unless one page holds every row of the shard. */
  List<String> rowsOf(ShardRecord shard) {
    ScanReply page = scanLater(shard).join();
    assertThat(page.hasRefusal() || page.hasResumeAt()).as("%s", page.getRefusal()).isFalse();
    return page.getRowsList().stream().map(row -> row.getKey().toStringUtf8()).toList();
  }
}
