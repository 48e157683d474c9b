package io.refloat.protocol.paths;

import com.google.protobuf.ByteString;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerServiceDefinition;
import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.ServerCalls;
import io.grpc.stub.StreamObserver;
import io.refloat.protocol.Address;
import io.refloat.protocol.relay.PingMessage;
import io.refloat.protocol.relay.RelayGrpc;
import io.refloat.protocol.relay.TunnelChunk;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.util.Objects;
import java.util.concurrent.Semaphore;

/** What a node does for others: answers pings, and carries tunnels to members of its cluster. */
final class RelayService {
  static final Metadata.Key<String> TARGET =
      Metadata.Key.of("refloat-tunnel-to", Metadata.ASCII_STRING_MARSHALLER);

  private static final int MAX_TUNNELS = 256;

  private final PeerPaths paths;
  private final Semaphore room = new Semaphore(MAX_TUNNELS);

  RelayService(PeerPaths paths) {
    this.paths = paths;
  }

  ServerServiceDefinition definition() {
    return ServerServiceDefinition.builder(RelayGrpc.SERVICE_NAME)
        .addMethod(RelayGrpc.getPingMethod(), ServerCalls.asyncUnaryCall(this::echo))
        .addMethod(RelayGrpc.getTunnelMethod(), this::accept)
        .build();
  }

  int tunnels() {
    return MAX_TUNNELS - room.availablePermits();
  }

  private void echo(PingMessage ping, StreamObserver<PingMessage> caller) {
    ((ServerCallStreamObserver<PingMessage>) caller).setOnCancelHandler(() -> {});
    if (ping.getTarget().isEmpty()) {
      answer(caller, true);
    } else if (room.tryAcquire()) {
      paths.environment.start("pass-on-ping", () -> answer(caller, hears(ping.getTarget())));
    } else {
      answer(caller, false);
    }
  }

  private boolean hears(String target) {
    try {
      return paths.reachesMemberAt(Address.parse(target), paths.prompt());
    } catch (IllegalArgumentException e) {
      return false;
    } finally {
      room.release();
    }
  }

  private static void answer(StreamObserver<PingMessage> caller, boolean heard) {
    if (heard) {
      caller.onNext(PingMessage.getDefaultInstance());
      caller.onCompleted();
    } else {
      caller.onError(Status.UNAVAILABLE.asException());
    }
  }

  private ServerCall.Listener<TunnelChunk> accept(
      ServerCall<TunnelChunk, TunnelChunk> call, Metadata headers) {
    Address target;
    try {
      target = Address.parse(Objects.requireNonNullElse(headers.get(TARGET), ""));
    } catch (IllegalArgumentException e) {
      return refuse(call, Status.INVALID_ARGUMENT.withDescription(e.getMessage()));
    }
    if (!room.tryAcquire()) {
      return refuse(call, Status.RESOURCE_EXHAUSTED.withDescription("this relay is full"));
    }
    return ServerCalls.<TunnelChunk, TunnelChunk>asyncBidiStreamingCall(
            caller -> begin((ServerCallStreamObserver<TunnelChunk>) caller, target))
        .startCall(call, headers);
  }

  private static ServerCall.Listener<TunnelChunk> refuse(ServerCall<?, ?> call, Status why) {
    call.close(why, new Metadata());
    return new ServerCall.Listener<>() {};
  }

  private TunnelEnd begin(ServerCallStreamObserver<TunnelChunk> caller, Address target) {
    var end = new TunnelEnd(paths.environment);
    caller.setOnCancelHandler(end::close);
    end.sendOn(caller);
    paths.environment.start("relay", () -> relay(end, target));
    return end;
  }

  private void relay(TunnelEnd end, Address target) {
    try {
      if (paths.reachesMemberAt(target, paths.timeouts.call())) {
        Socket socket = end.own(new Socket(Proxy.NO_PROXY));
        var address = new InetSocketAddress(target.host(), target.port());
        socket.connect(address, Math.toIntExact(paths.timeouts.call().toMillis()));
        end.send(ByteString.EMPTY);
        end.pump(socket);
      }
    } catch (IOException | InterruptedException | IllegalArgumentException e) {
      // The caller learns of it as a broken connection, and looks for another way.
    } finally {
      end.close();
      room.release();
    }
  }
}
