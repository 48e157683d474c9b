package io.refloat.protocol.paths;

import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientInterceptors;
import io.grpc.Metadata;
import io.grpc.stub.ClientCallStreamObserver;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.ClientResponseObserver;
import io.grpc.stub.MetadataUtils;
import io.refloat.protocol.Address;
import io.refloat.protocol.relay.RelayGrpc;
import io.refloat.protocol.relay.TunnelChunk;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;

/**
 * The caller's side of a tunnel. It is offered to gRPC as a port on loopback that takes one
 * connection, so the channel through it is built like any other, TLS included.
 */
final class Tunnel implements ClientResponseObserver<TunnelChunk, TunnelChunk> {
  private final TunnelEnd end;

  private Tunnel(TunnelEnd end) {
    this.end = end;
  }

  /** Blocks until the relay has connected to the target. */
  static PeerChannel open(PeerPaths paths, Channel relay, Address target)
      throws IOException, InterruptedException {
    var end = new TunnelEnd(paths);
    var headers = new Metadata();
    headers.put(RelayService.TARGET, target.toString());
    Channel addressed =
        ClientInterceptors.intercept(relay, MetadataUtils.newAttachHeadersInterceptor(headers));
    var unused =
        ClientCalls.asyncBidiStreamingCall(
            addressed.newCall(RelayGrpc.getTunnelMethod(), CallOptions.DEFAULT), new Tunnel(end));
    try {
      paths.environment.await(end.greeted(), paths.timeouts.call());
      ServerSocket door = end.own(new ServerSocket(0, 1, InetAddress.getLoopbackAddress()));
      paths.start("tunnel-from-socket", () -> pump(end, door));
      var local = new Address(door.getInetAddress().getHostAddress(), door.getLocalPort());
      return new PeerChannel(paths.channels.open(local, target), end);
    } catch (ExecutionException | TimeoutException | IOException e) {
      end.close();
      throw new IOException("no tunnel to " + target, e);
    }
  }

  private static void pump(TunnelEnd end, ServerSocket door) {
    try {
      end.pump(end.own(door.accept()));
    } catch (IOException | InterruptedException e) {
      // The channel sees a broken connection.
    } finally {
      end.close();
    }
  }

  @Override
  public void beforeStart(ClientCallStreamObserver<TunnelChunk> outbound) {
    end.sendOn(outbound);
  }

  @Override
  public void onNext(TunnelChunk chunk) {
    end.onNext(chunk);
  }

  @Override
  public void onError(Throwable failure) {
    end.close();
  }

  @Override
  public void onCompleted() {
    end.close();
  }
}
