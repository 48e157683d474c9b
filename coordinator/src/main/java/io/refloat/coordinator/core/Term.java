package io.refloat.coordinator.core;

import io.grpc.MethodDescriptor;
import io.refloat.coordinator.state.Change;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.Incarnation;
import io.refloat.coordinator.state.Server;
import io.refloat.environment.Environment;
import io.refloat.environment.Timeouts;
import io.refloat.procedure.Engine;
import io.refloat.protocol.Network;
import io.refloat.protocol.control.Addressee;
import io.refloat.storage.SharedStorage;
import java.time.Duration;
import java.util.function.Supplier;

/**
 * One generation's time as the active coordinator, and its way to the world. No method blocks.
 * Answers come back on the core's thread, and not at all once the term is over.
 */
public record Term(
    Engine<ClusterState, Change, Effect> engine,
    Environment environment,
    Network network,
    SharedStorage storage,
    Timeouts timeouts,
    TermMetrics metrics) {

  public Term(
      Engine<ClusterState, Change, Effect> engine,
      Environment environment,
      Network network,
      SharedStorage storage,
      Timeouts timeouts) {
    this(engine, environment, network, storage, timeouts, new TermMetrics(environment.metrics()));
  }

  /** The monotonic clock. */
  public long nanos() {
    return environment.nanos();
  }

  /** What lets a server refuse a deposed coordinator, or a call meant for its former self. */
  public Addressee addressee(Incarnation server) {
    return Addressee.newBuilder()
        .setGeneration(engine.generation())
        .setIncarnation(server.value())
        .build();
  }

  /** Calls a server at once, so only with what does not depend on records not yet durable. */
  public <Q, R> void call(
      Server server,
      MethodDescriptor<Q, R> method,
      Q request,
      Duration timeout,
      Answer.Handler<R> handler) {
    network
        .call(server.address(), method, request, timeout)
        .whenComplete(
            (reply, failure) ->
                deliver(
                    failure == null ? new Answer.Replied<>(reply) : new Answer.Failed<>(failure),
                    handler));
  }

  /** Asks other nodes whether a server that refuses our connections refuses theirs too. */
  public void askOthersAbout(Server server, Answer.Handler<Network.Opinion> handler) {
    network
        .askOthersAbout(server.address())
        .thenAccept(opinion -> deliver(new Answer.Replied<>(opinion), handler));
  }

  /** Runs blocking work, such as calls to storage, on a thread of its own. */
  public <R> void inBackground(String name, Supplier<R> work, Answer.Handler<R> handler) {
    environment.start(name, () -> deliver(attempt(work), handler));
  }

  private static <R> Answer<R> attempt(Supplier<R> work) {
    try {
      return new Answer.Replied<>(work.get());
    } catch (RuntimeException e) {
      return new Answer.Failed<>(e);
    }
  }

  private <R> void deliver(Answer<R> answer, Answer.Handler<R> handler) {
    engine.post(transaction -> handler.handle(transaction, answer));
  }
}
