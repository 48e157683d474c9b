package io.refloat.protocol.paths;

import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerServiceDefinition;
import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.ServerCalls;
import io.grpc.stub.StreamObserver;
import io.refloat.environment.Environment;
import io.refloat.protocol.Address;
import io.refloat.protocol.NameWatch;
import io.refloat.protocol.paths.PeerChannel.Echo;
import io.refloat.protocol.relay.PingMessage;
import io.refloat.protocol.relay.RelayGrpc;
import io.refloat.protocol.relay.TunnelChunk;
import io.refloat.protocol.security.AccessControl;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** What a node does for others: answers pings, and carries tunnels to members of its cluster. */
final class RelayService {
  static final Metadata.Key<String> TARGET =
      Metadata.Key.of("refloat-tunnel-to", Metadata.ASCII_STRING_MARSHALLER);

  /** A small part of the time for which a caller waits. */
  private static final Duration REST_BETWEEN_PINGS = Duration.ofMillis(50);

  private final PeerPaths paths;
  private final RelayThreads tunnels;
  private final RelayThreads pings;
  private final SharedPings shared;

  RelayService(PeerPaths paths) {
    this.paths = paths;
    tunnels = new RelayThreads("relay", paths);
    pings = new RelayThreads("pass-on-ping", paths);
    shared =
        new SharedPings(
            target -> paths.pingDirectly(target, paths.prompt()),
            REST_BETWEEN_PINGS,
            Environment.system());
  }

  ServerServiceDefinition definition() {
    return ServerServiceDefinition.builder(RelayGrpc.SERVICE_NAME)
        .addMethod(RelayGrpc.getPingMethod(), this::acceptPing)
        .addMethod(RelayGrpc.getTunnelMethod(), this::acceptTunnel)
        .build();
  }

  int tunnels() {
    return tunnels.size();
  }

  private ServerCall.Listener<PingMessage> acceptPing(
      ServerCall<PingMessage, PingMessage> call, Metadata headers) {
    return ServerCalls.<PingMessage, PingMessage>asyncUnaryCall(
            (ping, caller) -> echo(ping, caller, call))
        .startCall(call, headers);
  }

  private void echo(PingMessage ping, StreamObserver<PingMessage> caller, ServerCall<?, ?> call) {
    ((ServerCallStreamObserver<PingMessage>) caller).setOnCancelHandler(() -> {});
    if (ping.getTarget().isEmpty()) {
      answer(caller, Echo.ANSWERED);
      return;
    }
    var echo = new CompletableFuture<Echo>();
    echo.thenAccept(result -> answer(caller, result));
    Runnable giveUp = () -> echo.complete(Echo.NONE);
    if (!pings.tryStart(
        AccessControl.whoMakes(call), () -> passOn(ping.getTarget(), echo), giveUp)) {
      giveUp.run();
    }
  }

  private void passOn(String target, CompletableFuture<Echo> echo) {
    try {
      echo.complete(shared.ask(Address.parse(target)));
    } finally {
      echo.complete(Echo.NONE);
    }
  }

  private static void answer(StreamObserver<PingMessage> caller, Echo echo) {
    if (echo == Echo.ANSWERED) {
      caller.onNext(PingMessage.getDefaultInstance());
      caller.onCompleted();
    } else {
      caller.onError((echo == Echo.REFUSED ? Status.NOT_FOUND : Status.UNAVAILABLE).asException());
    }
  }

  private ServerCall.Listener<TunnelChunk> acceptTunnel(
      ServerCall<TunnelChunk, TunnelChunk> call, Metadata headers) {
    Address target;
    try {
      target = Address.parse(Objects.requireNonNullElse(headers.get(TARGET), ""));
    } catch (IllegalArgumentException e) {
      return refuse(call, Status.INVALID_ARGUMENT.withDescription(e.getMessage()));
    }
    var end = new TunnelEnd(paths);
    if (!tunnels.tryStart(AccessControl.whoMakes(call), () -> relay(end, target), end::close)) {
      return refuse(call, Status.RESOURCE_EXHAUSTED.withDescription("this relay is full"));
    }
    return ServerCalls.<TunnelChunk, TunnelChunk>asyncBidiStreamingCall(
            caller -> begin(end, (ServerCallStreamObserver<TunnelChunk>) caller))
        .startCall(call, headers);
  }

  private static ServerCall.Listener<TunnelChunk> refuse(ServerCall<?, ?> call, Status why) {
    call.close(why, new Metadata());
    return new ServerCall.Listener<>() {};
  }

  private static TunnelEnd begin(TunnelEnd end, ServerCallStreamObserver<TunnelChunk> caller) {
    caller.setOnCancelHandler(end::close);
    end.sendOn(caller);
    return end;
  }

  private void relay(TunnelEnd end, Address target) {
    try {
      if (paths.pingDirectly(target, paths.timeouts.call()) == Echo.ANSWERED) {
        Socket socket = end.own(new Socket(Proxy.NO_PROXY));
        var address = new InetSocketAddress(target.host(), target.port());
        socket.connect(address, Math.toIntExact(paths.timeouts.call().toMillis()));
        NameWatch.watch(socket, target.host(), end::close);
        end.greet();
        end.pump(socket);
      }
    } catch (IOException | InterruptedException e) {
      // The caller learns of it as a broken connection, and looks for another way.
    } finally {
      end.close();
    }
  }
}
