package io.refloat.protocol.paths;

import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.refloat.environment.Environment;
import io.refloat.protocol.Address;
import io.refloat.protocol.security.AccessPolicy;
import io.refloat.protocol.security.AccessRole;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * A few nodes that have called this one, and have said where they listen. A file node calls only
 * its own kind and the catalog, so across a cut between those two roles no peer of its own can
 * relay. A server that writes to it can. Thread-safe.
 */
final class RelayCandidates implements ServerInterceptor {
  static final Metadata.Key<String> LISTENS_AT =
      Metadata.Key.of("refloat-listens-at", Metadata.ASCII_STRING_MARSHALLER);

  private static final int MOST = 3;

  /** Each one that is asked costs a connection, so they are not changed for every new caller. */
  private static final Duration KEPT_AT_LEAST = Duration.ofSeconds(10);

  private final Environment environment;

  // Guarded by this.
  private final Map<Address, Long> calledNanos = new HashMap<>();
  private Consumer<List<Address>> onChange = relays -> {};

  RelayCandidates(Environment environment) {
    this.environment = environment;
  }

  /** Must come after the checks of the caller's cluster and role. */
  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    String address = headers.get(LISTENS_AT);
    String method = call.getMethodDescriptor().getFullMethodName();
    if (address != null && AccessPolicy.leastRoleFor(method) == AccessRole.NODE) {
      try {
        note(Address.parse(address));
      } catch (IllegalArgumentException e) {
        // It was only an offer, and the call does not depend on it.
      }
    }
    return next.startCall(call, headers);
  }

  private synchronized void note(Address caller) {
    if (caller.port() == 0) {
      return; // it listens at any free port
    }
    if (calledNanos.size() == MOST && !calledNanos.containsKey(caller)) {
      calledNanos.values().removeIf(at -> environment.since(at).compareTo(KEPT_AT_LEAST) > 0);
    }
    if (calledNanos.size() < MOST || calledNanos.containsKey(caller)) {
      if (calledNanos.put(caller, environment.nanos()) == null) {
        onChange.accept(List.copyOf(calledNanos.keySet()));
      }
    }
  }

  /** The {@code earlier} ones may be gone, so they make way for a new caller at once. */
  synchronized void keep(List<Address> earlier, Consumer<List<Address>> onChange) {
    long longAgo = environment.nanos() - 2 * KEPT_AT_LEAST.toNanos();
    earlier.stream().limit(MOST).forEach(relay -> calledNanos.put(relay, longAgo));
    this.onChange = onChange;
  }

  /** One at random. */
  synchronized Optional<Address> anyBut(Address silent) {
    List<Address> others = calledNanos.keySet().stream().filter(it -> !it.equals(silent)).toList();
    return others.isEmpty()
        ? Optional.empty()
        : Optional.of(others.get(environment.random().nextInt(others.size())));
  }
}
