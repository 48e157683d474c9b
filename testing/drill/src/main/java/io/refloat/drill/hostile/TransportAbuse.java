package io.refloat.drill.hostile;

import com.google.common.io.Closer;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import com.google.protobuf.UnsafeByteOperations;
import io.grpc.CallOptions;
import io.refloat.drill.hostile.MalformedRequests.Entrance;
import io.refloat.localcluster.Node;
import io.refloat.protocol.Address;
import io.refloat.protocol.GrpcNetwork;
import io.refloat.protocol.Limits;
import io.refloat.protocol.calls.Asked;
import io.refloat.protocol.data.DataGrpc;
import io.refloat.protocol.data.ReadRequest;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Future;

/**
 * Calls that make a node hold memory before any handler has seen them, or after it has answered.
 */
final class TransportAbuse {
  private static final Duration HOLD = Duration.ofMillis(500);
  private static final int UNFINISHED_BYTES = 32 << 20;
  private static final int UNREAD_BYTES = 7 << 20;
  private static final int UNREAD_CALLS = 200;
  private static final int CONNECTIONS = 40;
  private static final int FRAME_TYPES = 10;

  private static final ByteString ZEROS =
      UnsafeByteOperations.unsafeWrap(new byte[GrpcNetwork.MAX_MESSAGE_BYTES]);

  private TransportAbuse() {}

  /** As any gRPC client but ours would send them. */
  static void sendUnannounced(Attacker attacker) throws InterruptedException {
    Entrance entrance = MalformedRequests.anyEntrance(attacker);
    ByteString request =
        entrance.method() == DataGrpc.getWriteMethod()
            ? ExtremeRequests.largestWrite(attacker).toByteString()
            : ZEROS.substring(0, Limits.MAX_REQUEST_BYTES);
    attacker.await(List.of(send(attacker, entrance, request, CallOptions.DEFAULT)));
  }

  static void sendCompressed(Attacker attacker) throws InterruptedException {
    Entrance entrance = MalformedRequests.anyEntrance(attacker);
    CallOptions gzip = CallOptions.DEFAULT.withCompression("gzip");
    attacker.await(List.of(send(attacker, entrance, ZEROS, gzip)));
  }

  /** Large requests or many small ones, which lack their last byte or the end of their stream. */
  static void leaveUnfinished(Attacker attacker) throws IOException, InterruptedException {
    Entrance entrance = MalformedRequests.anyEntrance(attacker);
    String method = entrance.method().getFullMethodName();
    boolean shared = method.startsWith(DataGrpc.SERVICE_NAME) && attacker.random.nextBoolean();
    byte[] request = padding(attacker.oneOf(List.of(15 << 10, 1 << 20)));
    int claimedBytes = request.length + attacker.random.nextInt(2);
    int streams = UNFINISHED_BYTES / request.length;
    try (var connection = new RawConnection(entrance.address())) {
      for (int stream = 0; stream < streams; stream++) {
        connection.send(connection.begin(method + (shared ? "Stream" : ""), claimedBytes), request);
        // Time for the node to take the bytes in, so that flow control is not broken.
        Thread.sleep(HOLD.dividedBy(streams));
      }
      Thread.sleep(HOLD);
    }
  }

  /** A request to any method: one field that no message has. */
  private static byte[] padding(int bytes) {
    var field = UnknownFieldSet.Field.newBuilder().addLengthDelimited(ZEROS.substring(0, bytes));
    return UnknownFieldSet.newBuilder().addField(1_000, field.build()).build().toByteArray();
  }

  static void leaveUnread(Attacker attacker) throws IOException, InterruptedException {
    byte[] scan = ExtremeRequests.largeScan(attacker).toByteArray();
    try (var connection = new RawConnection(attacker.victim.owner())) {
      for (int call = 0; call < UNREAD_CALLS; call++) {
        connection.call(DataGrpc.getScanMethod(), scan);
      }
      Thread.sleep(attacker.timeout);
    }
  }

  /** Most of a window of small reads on one shared stream, whose answers it never takes. */
  static void fillUnreadStreams(Attacker attacker) throws IOException, InterruptedException {
    ByteString read = ReadRequest.newBuilder().setTicket(-1).build().toByteString();
    byte[] asked = Asked.newBuilder().setNumber(1).setRequest(read).build().toByteArray();
    var messages = ByteBuffer.allocate(UNREAD_BYTES).put(asked);
    while (messages.remaining() >= RawConnection.PREFIX_BYTES + asked.length) {
      messages.put((byte) 0).putInt(asked.length).put(asked);
    }
    try (var connection = new RawConnection(attacker.victim.owner())) {
      int stream =
          connection.begin(DataGrpc.getReadMethod().getFullMethodName() + "Stream", asked.length);
      Thread.sleep(HOLD.dividedBy(5)); // until the node has granted its window
      connection.send(stream, Arrays.copyOf(messages.array(), messages.position()));
      Thread.sleep(HOLD.multipliedBy(2));
    }
  }

  /** Says that a large write is coming, and sends none of it. */
  static void announceAndIdle(Attacker attacker) throws IOException, InterruptedException {
    int bytes = attacker.oneOf(List.of(Limits.MAX_REQUEST_BYTES, Integer.MAX_VALUE));
    try (var connection = new RawConnection(attacker.victim.owner())) {
      connection.begin(
          DataGrpc.getWriteMethod().getFullMethodName(),
          Limits.MAX_REQUEST_BYTES,
          List.of(List.of("refloat-request-bytes", Integer.toString(bytes))));
      Thread.sleep(HOLD.multipliedBy(2));
    }
  }

  /** As a stranger: first messages of TLS, whole or endless, and then nothing. */
  static void beginHandshakes(Attacker attacker) throws IOException, InterruptedException {
    Address address = anyPort(attacker);
    byte[] hello = attacker.random.nextBoolean() ? TlsSockets.hello() : TlsSockets.endlessHello();
    try (var open = Closer.create()) {
      for (int connection = 0; connection < CONNECTIONS; connection++) {
        open.register(new Socket(address.host(), address.port())).getOutputStream().write(hello);
      }
      Thread.sleep(HOLD);
    }
  }

  static void connectAndIdle(Attacker attacker) throws IOException, InterruptedException {
    Address address = anyPort(attacker);
    var open = new ArrayList<RawConnection>();
    try {
      while (open.size() < CONNECTIONS) {
        open.add(new RawConnection(address));
      }
      Thread.sleep(HOLD);
    } finally {
      for (RawConnection connection : open) {
        connection.close();
      }
    }
  }

  /** Random bytes, or random frames after a proper greeting. */
  static void sendGarbage(Attacker attacker) throws IOException, InterruptedException {
    Address address = anyPort(attacker);
    try (var socket = new Socket(address.host(), address.port());
        var connection = new RawConnection(address)) {
      attacker
          .noise(attacker.random.nextInt(RawConnection.FRAME_BYTES))
          .writeTo(socket.getOutputStream());
      int stream =
          connection.begin(
              DataGrpc.getWriteMethod().getFullMethodName(), attacker.random.nextInt());
      byte[] payload = attacker.noise(attacker.random.nextInt(32)).toByteArray();
      connection.frame(
          attacker.random.nextInt(FRAME_TYPES), attacker.random.nextInt(), stream, payload);
      Thread.sleep(HOLD.dividedBy(10));
    }
  }

  private static Address anyPort(Attacker attacker) {
    Node node = attacker.oneOf(attacker.victim.layout().nodes());
    Address own = node.address();
    return attacker.random.nextInt(4) == 0 ? own.http().orElse(own) : own;
  }

  private static Future<?> send(
      Attacker attacker, Entrance entrance, ByteString request, CallOptions options) {
    return attacker.callPlainly(entrance.address(), entrance.method(), request, options);
  }
}
