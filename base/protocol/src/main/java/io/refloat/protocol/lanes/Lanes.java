package io.refloat.protocol.lanes;

import io.grpc.ClientCall;
import io.grpc.MethodDescriptor;
import io.netty.channel.EventLoop;
import io.refloat.environment.Environment;
import io.refloat.environment.Metrics;
import io.refloat.protocol.Address;
import io.refloat.protocol.greeting.LaneGreeting;
import io.refloat.protocol.paths.PeerPaths;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The lanes that a process has to others. Nothing waits for one: it is made in the background and
 * used once it stands, and until then, or where the peer is reached through a tunnel, calls go by
 * gRPC. That also reports why a peer refuses us. Safe to use from any thread.
 */
public final class Lanes implements AutoCloseable {
  /** Several for each copy of a log's spares. Beyond it the oldest is closed. */
  static final int MOST_PREPARED = 48;

  /** More than the spares that a log has on one node. */
  static final int MOST_PREPARED_TO_ONE = 6;

  private static final Duration PAUSE_AFTER_END = Duration.ofSeconds(1);

  private record Prepared(Address to, LaneCall<?, ?> lane) {}

  private record Asker(EventLoop loop, Address to, String method) {
    /** Spelled out, since each read asks three times. */
    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Asker it
          && loop.equals(it.loop)
          && to.equals(it.to)
          && method.equals(it.method);
    }

    @Override
    public int hashCode() {
      return 31 * loop.hashCode() + to.hashCode();
    }
  }

  private final LaneConnector connector;
  private final Function<String, LaneGreeting> greetings;
  private final PeerPaths paths;
  private final Metrics metrics;
  private final Map<LaneCall<?, ?>, Address> all = new ConcurrentHashMap<>();
  private final Map<Asker, QuestionLane<?, ?>> questions = new ConcurrentHashMap<>();

  /** Oldest first. Guarded by this. */
  private final List<Prepared> prepared = new ArrayList<>();

  private volatile boolean closed;

  /** {@code greetings} says who we are, to the port of a method. */
  public Lanes(
      LaneConnector connector,
      Function<String, LaneGreeting> greetings,
      PeerPaths paths,
      Metrics metrics) {
    this.connector = connector;
    this.greetings = greetings;
    this.paths = paths;
    this.metrics = metrics;
    paths.whenWayChanges(this::cutAllTo);
  }

  /** Begins to make a lane on {@code loop}, for a stream that may be wanted at short notice. */
  public synchronized void prepare(Address to, MethodDescriptor<?, ?> method, EventLoop loop) {
    prepared.removeIf(it -> it.lane.closed().isDone());
    if (paths.isRelayed(to)
        || prepared.stream().filter(it -> it.to.equals(to)).count() >= MOST_PREPARED_TO_ONE) {
      return;
    }
    prepared.add(new Prepared(to, open(to, method, loop)));
    if (prepared.size() > MOST_PREPARED) {
      prepared.remove(0).lane.cut();
    }
  }

  /** A prepared lane as a stream that has yet to be started, or null if none stands. */
  @SuppressWarnings("unchecked") // the same method has the same types
  public synchronized <Q, R> @Nullable ClientCall<Q, R> take(
      Address to, MethodDescriptor<Q, R> method) {
    for (Prepared it : prepared) {
      if (it.to.equals(to) && it.lane.carries(method) && it.lane.stands()) {
        prepared.remove(it);
        countStream("lane");
        return (ClientCall<Q, R>) it.lane;
      }
    }
    countStream("grpc");
    return null;
  }

  /** Makes a small call on a lane of {@code loop}. Null, with nothing sent, if none stands. */
  @SuppressWarnings("unchecked") // as above
  public <Q, R> @Nullable CompletableFuture<R> ask(
      Address to, MethodDescriptor<Q, R> method, Q request, Duration timeout, EventLoop loop) {
    var asker = new Asker(loop, to, method.getFullMethodName());
    QuestionLane<?, ?> lane = questions.get(asker);
    if (lane == null && !paths.isRelayed(to)) {
      lane = questions.computeIfAbsent(asker, it -> openFor(it, method, timeout));
    }
    return lane == null ? null : ((QuestionLane<Q, R>) lane).ask(request, timeout);
  }

  private <Q, R> QuestionLane<Q, R> openFor(
      Asker asker, MethodDescriptor<Q, R> method, Duration timeout) {
    LaneCall<Q, R> lane = open(asker.to, method, asker.loop);
    lane.closed()
        .thenRun(() -> Environment.system().after(PAUSE_AFTER_END, () -> questions.remove(asker)));
    return new QuestionLane<>(lane, asker.loop, timeout);
  }

  private <Q, R> LaneCall<Q, R> open(Address to, MethodDescriptor<Q, R> method, EventLoop loop) {
    LaneGreeting greeting = greetings.apply(method.getFullMethodName());
    var lane = new LaneCall<>(method, greeting, loop, paths.sideTrafficTo(to));
    all.put(lane, to);
    lane.closed().thenRun(() -> all.remove(lane));
    if (closed) {
      lane.cut();
    } else {
      connector.connect(to, lane);
    }
    return lane;
  }

  private void countStream(String way) {
    String help =
        "Streams of appends that this node's logs have opened, by the way that they took.";
    metrics.counter("refloat_log_streams_total", help, "way", way).increment();
  }

  /** What has silenced the peer's other connection has probably done the same to these. */
  private void cutAllTo(Address peer) {
    all.forEach(
        (lane, to) -> {
          if (to.equals(peer)) {
            lane.cut();
          }
        });
  }

  @Override
  public void close() {
    closed = true;
    all.keySet().forEach(LaneCall::cut);
  }
}
