package io.refloat.protocol;

import io.grpc.stub.StreamObserver;
import io.refloat.environment.Environment;
import io.refloat.protocol.revocation.RevocationsGrpc;
import io.refloat.protocol.revocation.RevokedNames;
import io.refloat.protocol.security.TlsCredentials;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Spreads revoked names among nodes of every role, with no coordinator. Each second a node trades
 * what it knows with one of those that it calls anyway.
 */
final class RevocationExchange extends RevocationsGrpc.RevocationsImplBase {
  private static final Duration EVERY = Duration.ofSeconds(1);

  private final TlsCredentials own;
  private volatile boolean stopped;

  RevocationExchange(TlsCredentials own) {
    this.own = own;
  }

  @Override
  public void exchange(RevokedNames told, StreamObserver<RevokedNames> caller) {
    own.hear(told, Callers.current().describe());
    caller.onNext(own.namesToTell());
    caller.onCompleted();
  }

  /** Goes on until it is stopped. A call that fails is made up for by the next. */
  void keepAsking(Network network, Supplier<Optional<Address>> anyPeer) {
    if (stopped) {
      return;
    }
    anyPeer.get().ifPresent(peer -> ask(network, peer));
    Environment.system().after(EVERY, () -> keepAsking(network, anyPeer));
  }

  private void ask(Network network, Address peer) {
    network
        .call(
            peer,
            RevocationsGrpc.getExchangeMethod(),
            own.namesToTell(),
            TlsCredentials.LONGEST_EXCHANGE)
        .thenAccept(told -> own.hear(told, peer.toString()));
  }

  void stop() {
    stopped = true;
  }
}
