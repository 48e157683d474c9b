package io.refloat.fileservice.client;

import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Context;
import io.grpc.Metadata;
import io.grpc.Status;
import io.refloat.environment.Signal;
import io.refloat.fileservice.segment.SegmentId;
import io.refloat.protocol.GrpcNetwork;
import io.refloat.protocol.files.AppendReply;
import io.refloat.protocol.files.AppendRequest;
import io.refloat.protocol.files.CopiesGrpc;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The writer's end of the stream to one copy. One thread sends; it is signalled of all news. */
final class CopyStream extends ClientCall.Listener<AppendReply> {
  private final Node node;
  private final ClientCall<AppendRequest, AppendReply> call;
  private final Signal news;
  private volatile AppendReply progress = AppendReply.getDefaultInstance();
  private volatile @Nullable Status ending;

  CopyStream(GrpcNetwork network, SegmentId segment, OpenSegment.Grant grant, Signal news) {
    this.node = grant.node();
    this.news = news;
    // A stream opened while answering a call must not end with that call.
    Context answering = Context.ROOT.attach();
    try {
      call =
          network
              .channel(node.address())
              .newCall(CopiesGrpc.getAppendMethod(), CallOptions.DEFAULT);
    } finally {
      Context.ROOT.detach(answering);
    }
    call.start(this, new Metadata());
    call.request(1);
    send(
        AppendRequest.newBuilder()
            .setNode(node.name())
            .setSegment(segment.toProto())
            .setToken(grant.token())
            .build());
  }

  Node node() {
    return node;
  }

  void send(AppendRequest request) {
    call.sendMessage(request);
  }

  /** Whether the copy has reached {@code length}: on its disk if {@code synced}, else in memory. */
  boolean has(long length, boolean synced) {
    return (synced ? progress.getSynced() : progress.getWritten()) >= length;
  }

  /** Why the stream has ended, if it has. */
  Optional<Status> ending() {
    return Optional.ofNullable(ending);
  }

  /** Ends the stream after what has been sent. */
  void finish() {
    call.halfClose();
  }

  /** Ends the stream at once, and frees what it has buffered. */
  void abandon() {
    call.cancel("the writer has left", null);
  }

  @Override
  public void onMessage(AppendReply reply) {
    progress = reply;
    call.request(1);
    news.raise();
  }

  @Override
  public void onClose(Status status, Metadata trailers) {
    ending = status;
    news.raise();
  }
}
