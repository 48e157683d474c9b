package io.refloat.fileservice.node;

import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerServiceDefinition;
import io.grpc.Status;
import io.grpc.stub.ServerCalls;
import io.refloat.environment.Environment;
import io.refloat.environment.Timeouts;
import io.refloat.environment.clock.ProcessClocks;
import io.refloat.fileservice.lengths.LengthKeeper;
import io.refloat.fileservice.segment.CopyDigests;
import io.refloat.fileservice.segment.FrameRange;
import io.refloat.fileservice.segment.SegmentId;
import io.refloat.fileservice.segment.WireBytes;
import io.refloat.protocol.Callers;
import io.refloat.protocol.Routes;
import io.refloat.protocol.TimeWire;
import io.refloat.protocol.files.AppendReply;
import io.refloat.protocol.files.AppendRequest;
import io.refloat.protocol.files.ConfirmReply;
import io.refloat.protocol.files.ConfirmRequest;
import io.refloat.protocol.files.CopiesGrpc;
import io.refloat.protocol.files.CreateReply;
import io.refloat.protocol.files.CreateRequest;
import io.refloat.protocol.files.DeleteCopiesReply;
import io.refloat.protocol.files.DeleteCopiesRequest;
import io.refloat.protocol.files.EnteredRequest;
import io.refloat.protocol.files.FetchReply;
import io.refloat.protocol.files.FetchRequest;
import io.refloat.protocol.files.FollowReply;
import io.refloat.protocol.files.FollowRequest;
import io.refloat.protocol.files.InventoryReply;
import io.refloat.protocol.files.InventoryRequest;
import io.refloat.protocol.files.RemainsReply;
import io.refloat.protocol.files.RemainsRequest;
import io.refloat.protocol.files.RevokeManyReply;
import io.refloat.protocol.files.RevokeManyRequest;
import io.refloat.protocol.files.RevokeReply;
import io.refloat.protocol.files.RevokeReply.Standing;
import io.refloat.protocol.files.RevokeRequest;
import io.refloat.protocol.files.RoomReply;
import io.refloat.protocol.files.RoomRequest;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;

/**
 * The calls of {@code file_node.proto}. Each kind of work has threads of its own, so that a backlog
 * of reads or repairs never delays an append or a fence.
 */
final class CopiesService implements AutoCloseable {
  /** Also the bound on files held open. */
  static final int MAX_STREAMS = 2048;

  private static final int MAX_FOLLOW_MILLIS = 5_000;

  /** A page of the inventory ends with the bucket that brings it to this many copies or buckets. */
  private static final int PAGE_COPIES = 1_000;

  private static final int PAGE_BUCKETS = 32;

  private final Environment environment;
  private final ProcessClocks clocks;
  private final String name;
  private final long boot;
  private final AtomicLong logsGivenUp = new AtomicLong();
  private final CopyStore store;
  private final Fetcher fetcher;
  private final DiskProbe probe;
  private final DiskReserve disk;
  private final DamageSearches searches;
  private final BadSectors badSectors;
  private final ReadCalls reads;
  private final Semaphore streamPermits = new Semaphore(MAX_STREAMS);
  private final DiskThreads writes;
  private final AppendStream.Host appends;

  private final DiskThreads urgentFetches;
  private final DiskThreads repairs;
  private final DiskThreads chores;
  private final SharedWork<RevokeReply> surveys;
  private final SharedWork<RemainsReply> salvages;
  private final SharedWork<FetchReply> fetches;

  CopiesService(
      Environment environment,
      Timeouts timeouts,
      String name,
      long boot,
      CopyStore store,
      CopyFolder folder,
      Fetcher fetcher,
      Scrubber scrubber,
      DiskProbe probe) {
    this.environment = environment;
    this.clocks = new ProcessClocks(environment);
    this.name = name;
    this.boot = boot;
    this.store = store;
    this.fetcher = fetcher;
    this.probe = probe;
    this.disk = folder.disk();
    this.searches = new DamageSearches(environment, store, folder);
    this.badSectors = new BadSectors(environment, timeouts, folder);
    this.reads = new ReadCalls(environment, name, folder, searches, scrubber);
    this.writes = new DiskThreads(environment, "write", 64);
    this.appends =
        new AppendStream.Host(name, store, folder, fetcher, writes, streamPermits::release);
    this.urgentFetches = new DiskThreads(environment, "fetch", 16);
    this.repairs = new DiskThreads(environment, "repair", 4);
    this.chores = new DiskThreads(environment, "chore", 2);
    this.surveys = new SharedWork<>(environment, timeouts);
    this.salvages = new SharedWork<>(environment, timeouts);
    this.fetches = new SharedWork<>(environment, timeouts);
    store.whenChanged(copy -> List.of(surveys, salvages, fetches).forEach(it -> it.forget(copy)));
  }

  Routes routes(LengthKeeper keeper) {
    var routes = new Routes();
    keeper.addTo(routes);
    add(routes, CopiesGrpc.getEnteredMethod(), EnteredRequest::getNode, keeper::entered);
    add(
        routes,
        CopiesGrpc.getCreateMethod(),
        CreateRequest::getNode,
        request -> writes.answer(() -> create(request)));
    add(routes, CopiesGrpc.getConfirmMethod(), ConfirmRequest::getNode, this::confirm);
    add(routes, CopiesGrpc.getRevokeMethod(), RevokeRequest::getNode, this::revoke);
    add(routes, CopiesGrpc.getRevokeManyMethod(), RevokeManyRequest::getNode, this::revokeMany);
    add(
        routes,
        CopiesGrpc.getRemainsMethod(),
        RemainsRequest::getNode,
        request ->
            salvages.join(
                SegmentId.of(request.getSegment()),
                request.getLimit(),
                () -> urgentFetches.answer(() -> remains(request))));
    add(
        routes,
        CopiesGrpc.getRoomMethod(),
        RoomRequest::getNode,
        _ ->
            CompletableFuture.completedFuture(
                RoomReply.newBuilder()
                    .setBytes(disk.roomBytes())
                    .setWithReserve(disk.roomWithReserveBytes())
                    .build()));
    add(routes, CopiesGrpc.getFollowMethod(), FollowRequest::getNode, this::follow);
    add(routes, CopiesGrpc.getFetchMethod(), FetchRequest::getNode, this::beginFetch);
    add(
        routes,
        CopiesGrpc.getInventoryMethod(),
        InventoryRequest::getNode,
        request -> chores.answer(() -> inventory(request)));
    add(
        routes,
        CopiesGrpc.getDeleteMethod(),
        DeleteCopiesRequest::getNode,
        request -> chores.answer(() -> delete(request)));
    return routes.add(CopiesGrpc.getReadManyMethod(), reads::readMany);
  }

  /** The calls that need gRPC's flow control. */
  ServerServiceDefinition bulkCalls() {
    return ServerServiceDefinition.builder(CopiesGrpc.SERVICE_NAME)
        .addMethod(WireBytes.APPEND, (call, headers) -> append(call))
        .addMethod(CopiesGrpc.getReadMethod(), ServerCalls.asyncUnaryCall(reads::readOne))
        .build();
  }

  @Override
  public void close() {
    reads.close();
    List.of(writes, urgentFetches, repairs, chores).forEach(DiskThreads::close);
  }

  private <Q, R> void add(
      Routes routes,
      MethodDescriptor<Q, R> method,
      Function<Q, String> addressee,
      Function<Q, CompletableFuture<R>> handler) {
    routes.add(
        method,
        request -> {
          FileNodeErrors.checkAddressee(name, addressee.apply(request));
          return handler.apply(request);
        });
  }

  private CreateReply create(CreateRequest request) throws IOException {
    long token = store.create(SegmentId.of(request.getSegment()), request.getForLog());
    return CreateReply.newBuilder().setToken(token).build();
  }

  private ServerCall.Listener<AppendRequest> append(ServerCall<AppendRequest, AppendReply> call) {
    if (!streamPermits.tryAcquire()) {
      call.close(Status.UNAVAILABLE.withDescription("too many streams"), new Metadata());
      return new ServerCall.Listener<>() {};
    }
    return new AppendStream(call, appends);
  }

  private CompletableFuture<ConfirmReply> confirm(ConfirmRequest request) {
    SegmentId segment = SegmentId.of(request.getSegment());
    Optional<LiveCopy> copy = store.live(segment).filter(it -> it.token() == request.getToken());
    if (copy.isEmpty() || copy.get().isRevoked()) {
      throw FileNodeErrors.tokenGone(segment);
    }
    return CompletableFuture.completedFuture(
        ConfirmReply.newBuilder().setClocks(TimeWire.encode(clocks.read())).build());
  }

  /**
   * A witness answers from memory, so a fence does not wait for its disk. But not once that is
   * dead, or a sealer could for ever choose a length that nobody can supply. An empty copy has
   * nothing to supply.
   */
  private Optional<RevokeReply> revokeAsWitness(RevokeRequest request) {
    Optional<LiveCopy> copy = store.live(SegmentId.of(request.getSegment()));
    if (copy.isPresent()) {
      FrameRange synced = copy.get().revoke();
      if (copy.get().token() == request.getToken() && (synced.isEmpty() || !probe.isDead())) {
        return Optional.of(revokeReply(Standing.WITNESS, synced, copy.get().acknowledged().end()));
      }
    }
    return Optional.empty();
  }

  private CompletableFuture<RevokeManyReply> revokeMany(RevokeManyRequest request) {
    var reply = RevokeManyReply.newBuilder();
    request
        .getRevokesList()
        .forEach(
            it -> reply.addReplies(revokeAsWitness(it).orElse(RevokeReply.getDefaultInstance())));
    return CompletableFuture.completedFuture(reply.build());
  }

  private CompletableFuture<RevokeReply> revoke(RevokeRequest request) {
    return revokeAsWitness(request)
        .map(CompletableFuture::completedFuture)
        .orElseGet(() -> askDisk(SegmentId.of(request.getSegment())));
  }

  private CompletableFuture<RevokeReply> askDisk(SegmentId segment) {
    return probe.isDead()
        ? CompletableFuture.failedFuture(FileNodeErrors.unavailable("the disk is dead"))
        : surveys.join(segment, Long.MAX_VALUE, () -> writes.answer(() -> survey(segment)));
  }

  private RevokeReply survey(SegmentId segment) throws IOException {
    try {
      CopyStore.Survey found = store.survey(segment);
      return revokeReply(
          found.damaged() ? Standing.DAMAGED : Standing.FOUND,
          found.valid(),
          found.acknowledgedEnd());
    } catch (NoSuchFileException e) {
      return revokeReply(Standing.MISSING, FrameRange.EMPTY, 0);
    } catch (IOException e) {
      badSectors.blame(segment);
      throw e;
    }
  }

  private RemainsReply remains(RemainsRequest request) throws IOException {
    var reply = RemainsReply.newBuilder();
    SegmentId segment = SegmentId.of(request.getSegment());
    try (CopyFile file = searches.open(segment)) {
      badSectors
          .remainsOf(segment, file, request.getLimit())
          .forEach(
              (at, frames) -> reply.addPiecesBuilder().setOffset(at).setFrames(frames.toProto()));
    } catch (NoSuchFileException _) {
      // Nothing remains.
    }
    return reply.build();
  }

  private static RevokeReply revokeReply(
      Standing standing, FrameRange frames, long acknowledgedEnd) {
    return RevokeReply.newBuilder()
        .setStanding(standing)
        .setExtent(frames.toProto())
        .setAcknowledgedEnd(acknowledgedEnd)
        .build();
  }

  private CompletableFuture<FollowReply> follow(FollowRequest request) {
    logsGivenUp.accumulateAndGet(request.getLogsGivenUp(), Math::max);
    int millis = Math.clamp(request.getWaitMillis(), 0, MAX_FOLLOW_MILLIS);
    Optional<LiveCopy> copy = store.live(SegmentId.of(request.getSegment()));
    CompletableFuture<FrameRange> news =
        copy.map(live -> live.follow(request.getEntry(), request.getWhileWritable()))
            .orElseGet(CompletableFuture::new);
    if (copy.isEmpty() && request.getWhileWritable()) {
      news.complete(FrameRange.EMPTY);
    }
    Environment.Alarm timeUp =
        environment.after(Duration.ofMillis(millis), () -> news.complete(FrameRange.EMPTY));
    Callers.whenGone(() -> news.complete(FrameRange.EMPTY));
    return news.whenComplete((_, _) -> timeUp.cancel())
        .thenApply(
            frames ->
                FollowReply.newBuilder()
                    .setAcknowledged(frames.toProto())
                    .setBoot(boot)
                    .setLogsGivenUp(logsGivenUp.get())
                    .setClocks(TimeWire.encode(clocks.read()))
                    .build());
  }

  private CompletableFuture<FetchReply> beginFetch(FetchRequest request) {
    return request.getUrgent()
        ? fetches.join(
            SegmentId.of(request.getSegment()),
            request.getLength(),
            () -> urgentFetches.answer(() -> fetch(request)))
        : repairs.answer(() -> fetch(request));
  }

  private FetchReply fetch(FetchRequest request) throws IOException {
    if (request.getLength() <= 0) {
      throw new IllegalArgumentException("a fetch needs a length above 0");
    }
    fetcher.fetch(request, () -> writes.isBusy() || reads.isBusy());
    SegmentId segment = SegmentId.of(request.getSegment());
    surveys.forget(segment);
    salvages.forget(segment);
    return FetchReply.getDefaultInstance();
  }

  private InventoryReply inventory(InventoryRequest request) {
    int page = request.getPage();
    if (page < 0 || page >= CopyFolder.BUCKETS) {
      throw new IllegalArgumentException("no such page of the inventory: " + page);
    }
    var reply = InventoryReply.newBuilder().setStamp(fetcher.stamp());
    int bucket = page;
    int examined = 0;
    do {
      Map<SegmentId, Long> lengths = store.lengths(bucket);
      CopyDigests.listDiffering(lengths, request, reply);
      examined += lengths.size();
      bucket = (bucket + 1) % CopyFolder.BUCKETS;
    } while (bucket % PAGE_BUCKETS != 0 && examined < PAGE_COPIES);
    return reply.setNextPage(bucket).build();
  }

  private DeleteCopiesReply delete(DeleteCopiesRequest request) throws IOException {
    List<SegmentId> segments = request.getSegmentsList().stream().map(SegmentId::of).toList();
    if (request.getIfStamp() != 0) {
      fetcher.deleteSurplus(segments, request.getIfStamp());
    } else {
      for (SegmentId segment : segments) {
        store.delete(segment);
      }
    }
    return DeleteCopiesReply.getDefaultInstance();
  }
}
