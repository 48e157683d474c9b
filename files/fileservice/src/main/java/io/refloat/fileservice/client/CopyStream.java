package io.refloat.fileservice.client;

import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.Status;
import io.refloat.environment.Environment;
import io.refloat.fileservice.segment.SegmentId;
import io.refloat.protocol.files.AppendReply;
import io.refloat.protocol.files.AppendRequest;
import io.refloat.protocol.files.CopiesGrpc;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The writer's end of the stream to one copy. One thread sends; a network thread listens. */
final class CopyStream extends ClientCall.Listener<AppendReply> {
  private final FileNodeInfo node;
  private final ClientCall<AppendRequest, AppendReply> call;
  private final Environment environment;
  private final FreeSpace freeSpace;
  private final Observer observer;
  private volatile AppendReply progress = AppendReply.getDefaultInstance();
  private volatile long heardAtNanos;
  private volatile @Nullable Status ending;

  /** Told of news on a network thread. */
  interface Observer {
    /** The copy has got beyond {@code before}. */
    void progressed(AppendReply before);

    /** The stream has ended. */
    void faulted();
  }

  CopyStream(
      NodeDirectory nodes,
      SegmentId segment,
      OpenSegment.Grant grant,
      boolean ofLog,
      Observer observer) {
    this.node = grant.node();
    this.environment = nodes.environment();
    this.freeSpace = nodes.freeSpace();
    this.observer = observer;
    this.call =
        ofLog
            ? nodes.network().lane(node.address(), CopiesGrpc.getAppendMethod())
            : nodes.network().stream(node.address(), CopiesGrpc.getAppendMethod());
    call.start(this, new Metadata());
    call.request(1);
    call.sendMessage(
        AppendRequest.newBuilder()
            .setNode(node.name())
            .setSegment(segment.toProto())
            .setToken(grant.token())
            .build());
  }

  FileNodeInfo node() {
    return node;
  }

  void send(AppendRequest request) {
    call.sendMessage(request);
  }

  /** Whether the copy has reached {@code length}: on its disk if {@code synced}, else in memory. */
  boolean has(long length, boolean synced) {
    return (synced ? progress.getSynced() : progress.getWritten()) >= length;
  }

  long heardAtNanos() {
    return heardAtNanos;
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
    if (reply.getFull()) {
      freeSpace.heardFull(node.name());
    }
    AppendReply before = progress;
    if (reply.getWritten() > before.getWritten() || reply.getSynced() > before.getSynced()) {
      heardAtNanos = environment.nanos();
      progress = reply;
      observer.progressed(before);
    }
    call.request(1);
  }

  @Override
  public void onClose(Status status, Metadata trailers) {
    if (status.getCode() == Status.Code.RESOURCE_EXHAUSTED) {
      freeSpace.heardFull(node.name());
    }
    ending = status;
    observer.faulted();
  }
}
