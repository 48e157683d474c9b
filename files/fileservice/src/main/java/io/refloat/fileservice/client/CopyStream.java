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
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The writer's end of the stream to one copy. One thread sends; a network thread listens. */
final class CopyStream extends ClientCall.Listener<AppendReply> {
  /** With its header, such a batch fits one frame of a shared stream. */
  private static final int MOST_BYTES_IN_A_CALL = (16 << 10) - 512;

  private final NodeDirectory nodes;
  private final AppendRequest header;
  private final FileNodeInfo node;
  private final ClientCall<AppendRequest, AppendReply> call;
  private final Environment environment;
  private final FreeSpace freeSpace;
  private final Observer observer;
  private volatile AppendReply progress = AppendReply.getDefaultInstance();
  private volatile long heardAtNanos;
  private volatile @Nullable Status ending;

  /** The sender's own. The last batch, if that went only by a call, whose answer is beside it. */
  private @Nullable Called called;

  private record Called(AppendRequest batch, CompletableFuture<AppendReply> reply) {}

  /** Told of news on a network thread. */
  interface Observer {
    /** The copy has got beyond {@code before}. */
    void progressed(AppendReply before);

    /** The stream has ended, or a call has failed. */
    void faulted();
  }

  CopyStream(NodeDirectory nodes, SegmentId segment, OpenSegment.Grant grant, Observer observer) {
    this.nodes = nodes;
    this.node = grant.node();
    this.environment = nodes.environment();
    this.freeSpace = nodes.freeSpace();
    this.observer = observer;
    this.call = nodes.network().stream(node.address(), CopiesGrpc.getAppendMethod());
    call.start(this, new Metadata());
    call.request(1);
    header =
        AppendRequest.newBuilder()
            .setNode(node.name())
            .setSegment(segment.toProto())
            .setToken(grant.token())
            .build();
    call.sendMessage(header);
  }

  FileNodeInfo node() {
    return node;
  }

  void send(AppendRequest request) {
    repeatCall(true);
    call.sendMessage(request);
  }

  /**
   * The same for a batch that is to be synced at {@code offset}. If it is small, and the copy has
   * all before it, it goes as a call. That costs both ends far less, and wakes no other thread
   * here.
   */
  void sendQuickly(AppendRequest request, long offset) {
    if (offset == 0 || !has(offset, true) || request.getFrames().size() > MOST_BYTES_IN_A_CALL) {
      send(request);
      return;
    }
    AppendRequest batch = request.toBuilder().mergeFrom(header).setOffset(offset).build();
    CompletableFuture<AppendReply> reply =
        nodes
            .network()
            .call(node.address(), CopiesGrpc.getAppendOneMethod(), batch, nodes.timeouts().call());
    called = new Called(batch, reply);
    reply.whenComplete(
        (answer, failure) -> {
          if (failure == null) {
            hear(answer);
          } else {
            observer.faulted();
          }
        });
  }

  /**
   * Only the stream keeps order and tells of a fault, so a call that is in doubt goes there too.
   */
  void repeatCall(boolean evenIfPending) {
    Called last = called;
    if (last != null && (evenIfPending || last.reply.isCompletedExceptionally())) {
      called = null;
      if (!has(last.batch.getOffset() + 1, true)) {
        call.sendMessage(last.batch);
      }
    }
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
    hear(reply);
    call.request(1);
  }

  /** The answer to a call may come after later ones on the stream. */
  private void hear(AppendReply reply) {
    if (reply.getFull()) {
      freeSpace.heardFull(node.name());
    }
    AppendReply before;
    synchronized (this) {
      before = progress;
      if (reply.getWritten() <= before.getWritten() && reply.getSynced() <= before.getSynced()) {
        return;
      }
      heardAtNanos = environment.nanos();
      progress = reply;
    }
    observer.progressed(before);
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
