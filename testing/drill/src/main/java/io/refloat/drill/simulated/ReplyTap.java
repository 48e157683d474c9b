package io.refloat.drill.simulated;

import io.grpc.MethodDescriptor;
import io.refloat.protocol.Address;
import io.refloat.protocol.Beat;
import io.refloat.protocol.Network;
import io.refloat.protocol.admin.WatchMapReply;
import io.refloat.protocol.data.WriteReply;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** The clients' network, which counts the replies that only many clients or a long map bring. */
final class ReplyTap extends ForwardingNetwork {
  long laterMapPages;
  long gatheredWrites;

  ReplyTap(Network network) {
    super(network);
  }

  @Override
  public <Q, R> CompletableFuture<R> call(
      Address to, MethodDescriptor<Q, R> method, Q request, Duration timeout) {
    CompletableFuture<R> reply = network.call(to, method, request, timeout);
    reply.thenAccept(it -> count(it, Beat.isPatient(request)));
    return reply;
  }

  private void count(Object reply, boolean wasPatient) {
    switch (reply) {
      case WatchMapReply news when news.getContinues() -> laterMapPages++;
      case WriteReply write when wasPatient -> gatheredWrites += write.getOutcomesCount();
      default -> {}
    }
  }
}
