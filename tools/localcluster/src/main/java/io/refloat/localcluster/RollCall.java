package io.refloat.localcluster;

import io.grpc.MethodDescriptor;
import io.refloat.protocol.Address;
import io.refloat.protocol.Network;
import io.refloat.protocol.WrongClusterException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;

/** One question put to several nodes at once, so that silent ones cost one timeout between them. */
final class RollCall<R> {
  private final Map<Address, CompletableFuture<Optional<R>>> calls = new LinkedHashMap<>();
  private final Queue<Throwable> failures = new ConcurrentLinkedQueue<>();

  <Q> RollCall(
      Network network,
      List<Address> nodes,
      MethodDescriptor<Q, R> method,
      Q request,
      Duration timeout) {
    for (Address node : nodes) {
      CompletableFuture<R> call = network.call(node, method, request, timeout);
      calls.put(node, call.thenApply(Optional::of).exceptionally(this::failed));
    }
  }

  private Optional<R> failed(Throwable why) {
    failures.add(why);
    return Optional.empty();
  }

  /** Waits for the answers, and says why a node refused if it belongs to another cluster. */
  Optional<String> wrongCluster() {
    calls.values().forEach(CompletableFuture::join);
    return failures.stream()
        .flatMap(it -> WrongClusterException.messageIn(it).stream())
        .findFirst();
  }

  /** Waits for the answers, and leaves out the nodes that gave none. */
  Map<Address, R> answers() {
    var answers = new LinkedHashMap<Address, R>();
    calls.forEach((node, call) -> call.join().ifPresent(answer -> answers.put(node, answer)));
    return answers;
  }
}
