package io.refloat.fileservice.node;

import static io.refloat.fileservice.LocalFileService.PATIENCE;

import com.google.protobuf.ByteString;
import io.grpc.StatusException;
import io.grpc.stub.BlockingClientCall;
import io.refloat.fileservice.LocalNode;
import io.refloat.fileservice.segment.Frames;
import io.refloat.fileservice.segment.SegmentId;
import io.refloat.protocol.GrpcNetwork;
import io.refloat.protocol.files.AppendReply;
import io.refloat.protocol.files.AppendRequest;
import io.refloat.protocol.files.CopiesGrpc;
import io.refloat.protocol.files.CreateRequest;
import io.refloat.protocol.files.DeleteCopiesRequest;
import io.refloat.protocol.files.FetchReply;
import io.refloat.protocol.files.FetchRequest;
import io.refloat.protocol.files.InventoryReply;
import io.refloat.protocol.files.InventoryRequest;
import io.refloat.protocol.files.ReadReply;
import io.refloat.protocol.files.ReadRequest;
import io.refloat.protocol.files.RemainsReply;
import io.refloat.protocol.files.RemainsRequest;
import io.refloat.protocol.files.RevokeReply;
import io.refloat.protocol.files.RevokeRequest;
import io.refloat.protocol.files.Source;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The calls about one segment to one node, made by hand. Frame {@code n} is always the same. */
record NodeCalls(GrpcNetwork network, LocalNode node, SegmentId segment) {
  static final int FRAME_BYTES = Frames.HEADER_BYTES + 100;

  CopiesGrpc.CopiesBlockingV2Stub stub() {
    return CopiesGrpc.newBlockingV2Stub(network.channel(node.address()));
  }

  ByteString frames(int first, int end) {
    ByteString frames = ByteString.EMPTY;
    for (int number = first; number < end; number++) {
      var payload = new byte[FRAME_BYTES - Frames.HEADER_BYTES];
      Arrays.fill(payload, (byte) number);
      frames =
          frames.concat(
              ByteString.copyFrom(
                  Frames.encode(segment, number, List.of(ByteBuffer.wrap(payload))).bytes()));
    }
    return frames;
  }

  long create() throws StatusException {
    var request =
        CreateRequest.newBuilder()
            .setNode(node.name())
            .setSegment(segment.toProto())
            .setForLog(true);
    return stub().create(request.build()).getToken();
  }

  Stream open(long token) {
    return new Stream(
        stub().append(),
        AppendRequest.newBuilder()
            .setNode(node.name())
            .setSegment(segment.toProto())
            .setToken(token)
            .setSync(true)
            .build());
  }

  /** Makes a copy of {@code count} frames, and returns its token. */
  long fill(int count) throws Exception {
    long token = create();
    open(token).append(frames(0, count));
    return token;
  }

  RevokeReply revoke(long token) throws StatusException {
    return stub()
        .revoke(
            RevokeRequest.newBuilder()
                .setNode(node.name())
                .setSegment(segment.toProto())
                .setToken(token)
                .build());
  }

  CompletableFuture<RemainsReply> remains(Duration timeout) {
    var request =
        RemainsRequest.newBuilder()
            .setNode(node.name())
            .setSegment(segment.toProto())
            .setLimit(Long.MAX_VALUE);
    return network.call(node.address(), CopiesGrpc.getRemainsMethod(), request.build(), timeout);
  }

  CompletableFuture<ReadReply> readFrom(int frame, Duration timeout) {
    var request = ReadRequest.newBuilder().setNode(node.name()).setSegment(segment.toProto());
    request.setLimit(Long.MAX_VALUE).setSkipBelow(frame);
    return network.call(node.address(), CopiesGrpc.getReadMethod(), request.build(), timeout);
  }

  ByteString read(long offset, long limit, int maxBytes) throws StatusException {
    var request = ReadRequest.newBuilder().setNode(node.name()).setSegment(segment.toProto());
    return stub()
        .read(request.setOffset(offset).setLimit(limit).setMaxBytes(maxBytes).build())
        .getFrames();
  }

  void fetch(int frames, LocalNode... sources) throws StatusException {
    stub().fetch(fetchOf(frames, sources).build());
  }

  /** Begins a fetch, and does not wait for it. */
  CompletableFuture<FetchReply> begin(FetchRequest.Builder fetch) {
    return network.call(node.address(), CopiesGrpc.getFetchMethod(), fetch.build(), PATIENCE);
  }

  FetchRequest.Builder fetchOf(int frames, LocalNode... sources) {
    var request =
        FetchRequest.newBuilder()
            .setNode(node.name())
            .setSegment(segment.toProto())
            .setLength((long) frames * FRAME_BYTES);
    for (LocalNode source : sources) {
      request.addSources(
          Source.newBuilder().setNode(source.name()).setAddress(source.address().toString()));
    }
    return request;
  }

  /** The page of the inventory that would show the segment. */
  InventoryReply inventory() throws StatusException {
    int page = Math.floorMod(segment.random(), CopyFolder.BUCKETS);
    return stub()
        .inventory(InventoryRequest.newBuilder().setNode(node.name()).setPage(page).build());
  }

  void delete(long ifStamp) throws StatusException {
    stub()
        .delete(
            DeleteCopiesRequest.newBuilder()
                .setNode(node.name())
                .addSegments(segment.toProto())
                .setIfStamp(ifStamp)
                .build());
  }

  record Stream(BlockingClientCall<AppendRequest, AppendReply> call, AppendRequest template) {
    void send(ByteString frames) throws Exception {
      call.write(template.toBuilder().setFrames(frames).build());
    }

    /** How much is synced once these frames are. */
    long append(ByteString frames) throws Exception {
      send(frames);
      return call.read().getSynced();
    }
  }
}
