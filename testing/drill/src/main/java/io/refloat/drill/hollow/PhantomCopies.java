package io.refloat.drill.hollow;

import io.grpc.MethodDescriptor;
import io.netty.util.collection.LongObjectHashMap;
import io.netty.util.collection.LongObjectMap;
import io.refloat.drill.standin.RouteWrapper;
import io.refloat.drill.standin.StandIns;
import io.refloat.environment.Environment;
import io.refloat.environment.Throttle;
import io.refloat.fileservice.segment.CopyDigests;
import io.refloat.fileservice.segment.SegmentId;
import io.refloat.protocol.Routes;
import io.refloat.protocol.files.DeleteCopiesRequest;
import io.refloat.protocol.files.FetchReply;
import io.refloat.protocol.files.FetchRequest;
import io.refloat.protocol.files.Id;
import io.refloat.protocol.files.InventoryReply;
import io.refloat.protocol.files.InventoryRequest;
import io.refloat.protocol.files.KeepReply;
import io.refloat.protocol.files.LengthList;
import io.refloat.protocol.files.LengthsGrpc;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The phantoms of one file node, which it lists, fetches and deletes beside its real copies. */
final class PhantomCopies implements RouteWrapper {
  /** Gives a node phantoms, in place of the bytes that a writer would send. */
  static final MethodDescriptor<LengthList, KeepReply> HOLD =
      LengthsGrpc.getKeepMethod().toBuilder()
          .setFullMethodName("refloat.drill.Hollow/Hold")
          .build();

  /** No segment of a log is as long, so this also tells a phantom's fetch from a real one. */
  static final long BYTES = StandIns.FILE_BYTES;

  /** The least at which a real node repairs. */
  private static final long FETCH_BYTES_PER_SECOND = 32 << 20;

  /** As in a node's folder, and so in the pages of its inventory. */
  private static final int BUCKETS = 64;

  private final Environment environment = Environment.system();

  // Guarded by this. The first has the random halves of the ids, by era.
  private final Map<Integer, LongObjectMap<Boolean>> held = new HashMap<>();
  private long busyUntilNanos = environment.nanos();

  Routes around(Routes routes) {
    return RouteWrapper.wrap(routes, this)
        .add(
            HOLD,
            list -> {
              list.getSegmentsList().forEach(copy -> add(copy.getSegment()));
              return CompletableFuture.completedFuture(KeepReply.getDefaultInstance());
            });
  }

  @Override
  @SuppressWarnings("unchecked") // the type of a request tells that of its reply
  public <Q, R> CompletableFuture<R> answer(Routes.Route<Q, R> route, Q request) {
    if (request instanceof FetchRequest fetch && fetch.getLength() == BYTES) {
      return (CompletableFuture<R>) fetch(fetch.getSegment());
    }
    if (request instanceof InventoryRequest page) {
      return route
          .handler()
          .apply((Q) page.toBuilder().clearDigests().build())
          .thenApply(real -> (R) list(page, (InventoryReply) real));
    }
    CompletableFuture<R> real = route.handler().apply(request);
    return request instanceof DeleteCopiesRequest doomed
        ? real.thenApply(reply -> remove(doomed, reply))
        : real;
  }

  /** Takes as long as the bytes would. */
  private synchronized CompletableFuture<FetchReply> fetch(Id id) {
    long now = environment.nanos();
    busyUntilNanos =
        Math.max(busyUntilNanos, now) + (long) Throttle.nanosFor(BYTES, FETCH_BYTES_PER_SECOND);
    var fetched = new CompletableFuture<FetchReply>();
    environment.after(
        Duration.ofNanos(busyUntilNanos - now),
        () -> {
          add(id);
          fetched.complete(FetchReply.getDefaultInstance());
        });
    return fetched;
  }

  private synchronized InventoryReply list(InventoryRequest request, InventoryReply real) {
    int end = real.getNextPage() == 0 ? BUCKETS : real.getNextPage();
    var lengths = new HashMap<SegmentId, Long>();
    real.getCopiesList().forEach(it -> lengths.put(SegmentId.of(it.getSegment()), it.getLength()));
    held.forEach(
        (era, randoms) -> {
          for (var entry : randoms.entries()) {
            int bucket = Math.floorMod(entry.key(), BUCKETS);
            if (request.getPage() <= bucket && bucket < end) {
              lengths.put(new SegmentId(era, entry.key()), BYTES);
            }
          }
        });
    InventoryReply.Builder page = real.toBuilder().clearCopies();
    CopyDigests.listDiffering(lengths, request, page);
    return page.build();
  }

  private synchronized void add(Id id) {
    ofEra(id).put(id.getRandom(), Boolean.TRUE);
  }

  private synchronized <R> R remove(DeleteCopiesRequest request, R reply) {
    request.getSegmentsList().forEach(id -> ofEra(id).remove(id.getRandom()));
    return reply;
  }

  private LongObjectMap<Boolean> ofEra(Id id) {
    return held.computeIfAbsent(id.getEra(), _ -> new LongObjectHashMap<>());
  }
}
