package io.refloat.fileservice.client;

import io.refloat.protocol.files.CatalogGrpc;
import io.refloat.protocol.files.CopiesGrpc;
import io.refloat.protocol.files.EndLogsRequest;
import io.refloat.protocol.files.EntryReply;
import io.refloat.protocol.files.FenceRequest;
import io.refloat.protocol.files.Log;
import io.refloat.protocol.files.LookupFilesRequest;
import io.refloat.protocol.files.Outcome;
import io.refloat.protocol.files.RevokeManyRequest;
import io.refloat.protocol.files.RevokeReply;
import io.refloat.protocol.files.RevokeRequest;
import io.refloat.protocol.files.SealRequest;
import io.refloat.protocol.files.Segment;
import io.refloat.storage.StorageException;
import io.refloat.storage.StorageException.Reason;
import io.refloat.storage.StoragePath;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;

/**
 * The calls that fence and seal logs. Those for the logs of a whole rack travel together, as two
 * commands of the catalog and one call to each file node. Thread-safe.
 */
final class FenceCalls {
  /** The reply lists every segment of each, which is some 20 KB for a log of 2 GB. */
  private static final int LOGS_PER_COMMAND = 64;

  private static final int REVOKES_PER_CALL = 1_000;

  private final NodeDirectory nodes;

  private final RequestBatcher<EndLogsRequest.Part, EntryReply> commands;
  private final RequestBatcher<String, EntryReply> lookups;
  private final Map<String, RequestBatcher<RevokeRequest, RevokeReply>> revokes =
      new ConcurrentHashMap<>();

  FenceCalls(NodeDirectory nodes, NamespaceClient names) {
    this.nodes = nodes;

    this.lookups =
        new RequestBatcher<>(
            nodes.environment(),
            RequestBatcher.Gathering.BRIEFLY,
            LOGS_PER_COMMAND,
            paths ->
                names
                    .call(
                        CatalogGrpc.getLookupFilesMethod(),
                        LookupFilesRequest.newBuilder().addAllPaths(paths).setLogsToo(true).build())
                    .getEntriesList());
    this.commands =
        new RequestBatcher<>(
            nodes.environment(),
            RequestBatcher.Gathering.BRIEFLY,
            LOGS_PER_COMMAND,
            parts ->
                names
                    .call(
                        CatalogGrpc.getEndLogsMethod(),
                        EndLogsRequest.newBuilder().addAllParts(parts).build())
                    .getEntriesList());
  }

  /**
   * Marks a log, so that it takes no more segments. If it {@code mustExist}, it may be {@code
   * NOT_FOUND}.
   */
  Log mark(StoragePath path, boolean mustExist) {
    return logIn(send(fenceOf(path), mustExist), path);
  }

  /**
   * Marks a log that is to be deleted; empty if it is gone already. The catalog never takes an id
   * twice, so with the log's own the request cannot bring the name back, however late it arrives.
   */
  Optional<Log> markForDeletion(LogRef log) {
    EntryReply reply = send(fenceOf(log.path()).setIdIfFree(log.id()), false);
    return reply.getOutcome() == Outcome.EXPIRED
        ? Optional.empty()
        : Optional.of(logIn(reply, log.path()));
  }

  private FenceRequest.Builder fenceOf(StoragePath path) {
    return FenceRequest.newBuilder().setPath(path.name()).setIdIfFree(nodes.newId().toProto());
  }

  private EntryReply send(FenceRequest.Builder request, boolean mustExist) {
    request.setOnlyOnce(!mustExist).setMustExist(mustExist);
    return inBatch(EndLogsRequest.Part.newBuilder().setFence(request));
  }

  private static Log logIn(EntryReply reply, StoragePath path) {
    if (reply.getOutcome() == Outcome.NOT_FOUND) {
      throw new StorageException(Reason.NOT_FOUND, "cannot fence " + path + ": it is missing");
    }
    NamespaceClient.check(path, reply.getOutcome());
    return reply.getLog();
  }

  /** Empty if there is no such log. */
  Optional<Log> lookUp(StoragePath path) {
    return Optional.of(await(lookups.begin(path.name())))
        .filter(EntryReply::hasLog)
        .map(EntryReply::getLog);
  }

  /** Records seals. Returns the log with whichever seals came first; empty if it is gone. */
  Optional<Log> sealAndRead(LogRef log, List<Segment> sealed) {
    SealRequest request = NamespaceClient.sealRequest(log, sealed).build();
    EntryReply reply = inBatch(EndLogsRequest.Part.newBuilder().setSeal(request));
    return reply.hasLog() ? Optional.of(reply.getLog()) : Optional.empty();
  }

  CompletableFuture<RevokeReply> revoke(FileNodeInfo node, RevokeRequest request) {
    Supplier<CompletableFuture<RevokeReply>> alone =
        () -> nodes.call(node, CopiesGrpc.getRevokeMethod(), request, nodes.timeouts().call());

    return revokes
        .computeIfAbsent(node.name(), this::batcherFor)
        .begin(request)
        .thenCompose(
            reply ->
                reply.getStanding() == RevokeReply.Standing.WITNESS
                    ? CompletableFuture.completedFuture(reply)
                    : alone.get());
  }

  private RequestBatcher<RevokeRequest, RevokeReply> batcherFor(String node) {
    return new RequestBatcher<>(
        nodes.environment(),
        RequestBatcher.Gathering.BRIEFLY,
        REVOKES_PER_CALL,
        batch -> {
          var request = RevokeManyRequest.newBuilder().setNode(node).addAllRevokes(batch).build();
          return nodes
              .call(
                  nodes.named(List.of(node)).getFirst(),
                  CopiesGrpc.getRevokeManyMethod(),
                  request,
                  nodes.timeouts().call())
              .join()
              .getRepliesList();
        });
  }

  private EntryReply inBatch(EndLogsRequest.Part.Builder part) {
    return await(commands.begin(part.build()));
  }

  private static EntryReply await(CompletableFuture<EntryReply> reply) {
    try {
      return reply.get();
    } catch (ExecutionException e) {
      throw new StorageException(
          Reason.UNAVAILABLE,
          String.valueOf(Objects.requireNonNullElse(e.getCause(), e).getMessage()),
          e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new StorageException(Reason.UNAVAILABLE, "interrupted while calling the catalog", e);
    }
  }
}
