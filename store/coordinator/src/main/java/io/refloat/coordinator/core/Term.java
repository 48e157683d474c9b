package io.refloat.coordinator.core;

import io.grpc.MethodDescriptor;
import io.refloat.coordinator.state.ClusterChange;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.IncarnationId;
import io.refloat.coordinator.state.ServerState;
import io.refloat.environment.Environment;
import io.refloat.environment.SilenceFeed;
import io.refloat.environment.Timeouts;
import io.refloat.procedure.Engine;
import io.refloat.protocol.Network;
import io.refloat.protocol.control.Addressee;
import io.refloat.storage.SharedStorage;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * One generation's time as the active coordinator, and its way to the world. No method blocks.
 * Answers come back on the core's thread, and not at all once the term is over.
 */
public record Term(
    Engine<ClusterState, ClusterChange, Effect> engine,
    Environment environment,
    Network network,
    SharedStorage storage,
    Timeouts timeouts,
    SilenceFeed silence,
    TermMetrics metrics) {

  /** One that never hears of silent racks. */
  public Term(
      Engine<ClusterState, ClusterChange, Effect> engine,
      Environment environment,
      Network network,
      SharedStorage storage,
      Timeouts timeouts) {
    this(
        engine,
        environment,
        network,
        storage,
        timeouts,
        new SilenceFeed(),
        new TermMetrics(environment.metrics()));
  }

  /** The monotonic clock. */
  public long nanos() {
    return environment.nanos();
  }

  /** What lets a server refuse a deposed coordinator, or a call meant for its former self. */
  public Addressee addressee(IncarnationId server) {
    return Addressee.newBuilder()
        .setGeneration(engine.generation())
        .setIncarnation(server.value())
        .build();
  }

  /** Calls a server at once, so only with what does not depend on records not yet durable. */
  public <Q, R> void call(
      ServerState server,
      MethodDescriptor<Q, R> method,
      Q request,
      Duration timeout,
      CallResult.Handler<R> handler) {
    whenAnswered(network.call(server.address(), method, request, timeout), handler);
  }

  /** Hands the answer to a call to the core's thread. */
  public <R> void whenAnswered(CompletableFuture<R> call, CallResult.Handler<R> handler) {
    call.whenComplete(
        (reply, failure) ->
            deliver(
                failure == null
                    ? new CallResult.Replied<>(reply)
                    : new CallResult.Failed<>(failure),
                handler));
  }

  /** Asks other nodes whether a server that refuses our connections refuses theirs too. */
  public void askOthersAbout(ServerState server, CallResult.Handler<Network.Opinion> handler) {
    network
        .askOthersAbout(server.address())
        .thenAccept(opinion -> deliver(new CallResult.Replied<>(opinion), handler));
  }

  /** Runs blocking work, such as calls to storage, on a thread of its own. */
  public <R> void inBackground(String name, Supplier<R> work, CallResult.Handler<R> handler) {
    environment.start(name, () -> deliver(attempt(work), handler));
  }

  /** The same, with a handler that is {@linkplain Engine#postAhead posted ahead}. */
  public <R> void inBackgroundThenAhead(
      String name, Supplier<R> work, CallResult.Handler<R> handler) {
    environment.start(
        name,
        () -> {
          CallResult<R> answer = attempt(work);
          engine.postAhead(transaction -> handler.handle(transaction, answer));
        });
  }

  private static <R> CallResult<R> attempt(Supplier<R> work) {
    try {
      return new CallResult.Replied<>(work.get());
    } catch (RuntimeException e) {
      return new CallResult.Failed<>(e);
    }
  }

  private <R> void deliver(CallResult<R> answer, CallResult.Handler<R> handler) {
    engine.post(transaction -> handler.handle(transaction, answer));
  }
}
