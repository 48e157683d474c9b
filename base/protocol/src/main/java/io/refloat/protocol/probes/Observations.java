package io.refloat.protocol.probes;

import io.refloat.environment.Environment;
import io.refloat.protocol.Address;
import io.refloat.protocol.Network;
import io.refloat.protocol.Routes;
import io.refloat.protocol.silence.ObserveReply;
import io.refloat.protocol.silence.ObserveRequest;
import io.refloat.protocol.silence.SilenceGrpc;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListSet;

/** Both ends of the call by which one node has another probe some addresses. */
public final class Observations {
  public static final int MOST_ADDRESSES = 32;
  private static final int LONGEST_WAIT_MILLIS = 1_000;

  /** So that a lossy link is not taken for silence. */
  private static final int PROBES_EACH = 3;

  private Observations() {}

  public static Routes addTo(Routes routes, Network network, Environment environment) {
    return routes.add(
        SilenceGrpc.getObserveMethod(), request -> observe(request, network, environment));
  }

  /** Those of the {@code targets} that answer {@code observer} within {@code wait}. */
  public static CompletableFuture<List<Address>> ask(
      Network network, Address observer, List<Address> targets, Duration wait, Duration timeout) {
    var request =
        ObserveRequest.newBuilder()
            .addAllAddresses(targets.stream().map(Address::toString).toList())
            .setWaitMillis((int) Math.min(wait.toMillis(), LONGEST_WAIT_MILLIS))
            .build();
    return network
        .call(observer, SilenceGrpc.getObserveMethod(), request, timeout)
        .thenApply(reply -> reply.getAnsweredList().stream().map(Address::parse).toList());
  }

  private static CompletableFuture<ObserveReply> observe(
      ObserveRequest request, Network network, Environment environment) {
    if (request.getAddressesCount() > MOST_ADDRESSES
        || Integer.compareUnsigned(request.getWaitMillis(), LONGEST_WAIT_MILLIS) > 0) {
      throw new IllegalArgumentException(
          "at most %d addresses are observed, for at most %d ms"
              .formatted(MOST_ADDRESSES, LONGEST_WAIT_MILLIS));
    }
    var answered = new ConcurrentSkipListSet<String>();
    for (Address target : request.getAddressesList().stream().map(Address::parse).toList()) {
      for (int i = 0; i < PROBES_EACH; i++) {
        network.probe(target, () -> answered.add(target.toString()));
      }
    }
    var reply = new CompletableFuture<ObserveReply>();
    environment.after(
        Duration.ofMillis(request.getWaitMillis()),
        () -> reply.complete(ObserveReply.newBuilder().addAllAnswered(answered).build()));
    return reply;
  }
}
