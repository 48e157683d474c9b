package io.refloat.drill.bench.crowd;

import io.grpc.MethodDescriptor;
import io.grpc.ServerServiceDefinition;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.ServerCalls;
import io.grpc.stub.StreamObserver;
import io.refloat.fileservice.segment.SegmentId;
import io.refloat.protocol.Address;
import io.refloat.protocol.GrpcNetwork;
import io.refloat.protocol.Network;
import io.refloat.protocol.Routes;
import io.refloat.protocol.files.AppendReply;
import io.refloat.protocol.files.AppendRequest;
import io.refloat.protocol.files.CopiesGrpc;
import io.refloat.protocol.files.CreateRequest;
import io.refloat.protocol.files.DeleteCopiesRequest;
import io.refloat.protocol.files.FetchRequest;
import io.refloat.protocol.files.FollowReply;
import io.refloat.protocol.files.FollowRequest;
import io.refloat.protocol.files.InventoryRequest;
import io.refloat.protocol.files.RevokeRequest;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Numbered {@link HollowNode}s behind one port. With a port each, every server would connect to
 * every node, and one process cannot hold so many sockets.
 */
final class HollowNodes implements AutoCloseable {
  private final GrpcNetwork network = new GrpcNetwork();
  private final Map<String, HollowNode> byName = new ConcurrentHashMap<>();
  private final Network.Listener listener;

  HollowNodes(int count, int racks, List<Address> catalog) {
    var appends =
        ServerServiceDefinition.builder(CopiesGrpc.SERVICE_NAME)
            .addMethod(
                CopiesGrpc.getAppendMethod(), ServerCalls.asyncBidiStreamingCall(Appends::new))
            .build();
    listener = network.listen(new Address("127.0.0.1", 0), routes(), List.of(appends));
    for (int number = 0; number < count; number++) {
      String name = nameOf(number);
      byName.put(name, new HollowNode(name, "rack-" + number % racks, listener.address(), catalog));
    }
  }

  static String nameOf(int number) {
    return "machine-%04d-file-node".formatted(number);
  }

  HollowNode get(int number) {
    return named(nameOf(number));
  }

  @Override
  public void close() {
    byName.values().forEach(HollowNode::close);
    listener.close();
    network.close();
  }

  private HollowNode named(String name) {
    return Objects.requireNonNull(byName.get(name));
  }

  private Routes routes() {
    var routes = new Routes();
    add(routes, CopiesGrpc.getCreateMethod(), CreateRequest::getNode, HollowNode::create);
    add(routes, CopiesGrpc.getRevokeMethod(), RevokeRequest::getNode, HollowNode::revoke);
    add(routes, CopiesGrpc.getFetchMethod(), FetchRequest::getNode, HollowNode::fetch);
    add(routes, CopiesGrpc.getDeleteMethod(), DeleteCopiesRequest::getNode, HollowNode::delete);
    add(
        routes,
        CopiesGrpc.getInventoryMethod(),
        InventoryRequest::getNode,
        (node, _) -> node.inventory());
    add(
        routes,
        CopiesGrpc.getFollowMethod(),
        FollowRequest::getNode,
        (_, _) -> FollowReply.getDefaultInstance());
    return routes;
  }

  private <Q, R> void add(
      Routes routes,
      MethodDescriptor<Q, R> method,
      Function<Q, String> addressee,
      BiFunction<HollowNode, Q, R> handler) {
    routes.add(
        method,
        request -> {
          HollowNode node = byName.get(addressee.apply(request));
          return node == null || node.isSilent()
              ? new CompletableFuture<>()
              : CompletableFuture.completedFuture(handler.apply(node, request));
        });
  }

  /** One stream of appends, whose first message says to which copy. */
  private final class Appends implements StreamObserver<AppendRequest> {
    private final StreamObserver<AppendReply> writer;
    private @Nullable AppendRequest first;
    private boolean over;

    Appends(StreamObserver<AppendReply> writer) {
      this.writer = writer;
      ((ServerCallStreamObserver<AppendReply>) writer).setOnCancelHandler(() -> {});
    }

    @Override
    public void onNext(AppendRequest request) {
      first = Objects.requireNonNullElse(first, request);
      HollowNode node = named(first.getNode());
      if (over || node.isSilent() || request.getFrames().isEmpty()) {
        return;
      }
      try {
        var frames = ByteBuffer.wrap(request.getFrames().toByteArray());
        long length = node.append(SegmentId.of(first.getSegment()), frames);
        writer.onNext(AppendReply.newBuilder().setWritten(length).setSynced(length).build());
      } catch (StatusRuntimeException e) {
        over = true;
        writer.onError(e);
      }
    }

    @Override
    public void onError(Throwable failure) {
      over = true;
    }

    @Override
    public void onCompleted() {
      if (!over) {
        writer.onCompleted();
      }
    }
  }
}
