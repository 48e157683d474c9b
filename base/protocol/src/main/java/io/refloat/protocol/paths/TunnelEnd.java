package io.refloat.protocol.paths;

import com.google.protobuf.ByteString;
import io.grpc.Status;
import io.grpc.stub.CallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.refloat.protocol.relay.TunnelChunk;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;

/** Joins a socket to a tunnel's stream, in both directions. The two ends of a tunnel are alike. */
final class TunnelEnd implements StreamObserver<TunnelChunk> {
  static final int CHUNK_BYTES = 32 << 10;

  /** For all of a process's tunnels. Past it, one that holds more than a few chunks is closed. */
  private static final long MAX_QUEUED_BYTES = 24 << 20;

  private static final int CHUNK_OVERHEAD = 64;
  private static final AtomicLong queuedInProcess = new AtomicLong();

  private final PeerPaths paths;
  private final BlockingQueue<ByteString> queue = new LinkedBlockingQueue<>();
  private final Semaphore mayBeReady = new Semaphore(0);
  private final CompletableFuture<Void> greeted = new CompletableFuture<>();
  private final CompletableFuture<Void> ended = new CompletableFuture<>();
  private final CompletableFuture<CallStreamObserver<TunnelChunk>> stream =
      new CompletableFuture<>();

  // Guarded by this, as is sending.
  private final List<Closeable> owned = new ArrayList<>();
  private long queuedBytes;
  private boolean closed;

  TunnelEnd(PeerPaths paths) {
    this.paths = paths;
  }

  /** Called once, before the stream has begun. */
  void sendOn(CallStreamObserver<TunnelChunk> outbound) {
    outbound.setOnReadyHandler(mayBeReady::release);
    stream.complete(outbound);
  }

  /** Completes with the other end's first chunk, and fails if there will be none. */
  CompletableFuture<Void> greeted() {
    return greeted;
  }

  CompletableFuture<Void> ended() {
    return ended;
  }

  /** Closes {@code resource} when the tunnel ends. */
  synchronized <T extends Closeable> T own(T resource) throws IOException {
    if (closed) {
      resource.close();
      throw new IOException("the tunnel has closed");
    }
    owned.add(resource);
    return resource;
  }

  /** Tells the other end that this one has connected. */
  void greet() {
    stream.join();
    send(ByteString.EMPTY);
  }

  private synchronized void send(ByteString data) {
    if (!closed) {
      stream.join().onNext(TunnelChunk.newBuilder().setData(data).build());
    }
  }

  /** Copies bytes both ways, and returns when either side has ended. */
  void pump(Socket socket) throws IOException, InterruptedException {
    socket.setTcpNoDelay(true);
    paths.start("tunnel-to-socket", () -> copyTo(socket));
    InputStream in = socket.getInputStream();
    byte[] buffer = new byte[CHUNK_BYTES];
    for (int count = in.read(buffer); count > 0; count = in.read(buffer)) {
      while (!stream.join().isReady() && !ended.isDone()) {
        mayBeReady.acquire();
      }
      send(ByteString.copyFrom(buffer, 0, count));
    }
  }

  private void copyTo(Socket socket) {
    try {
      OutputStream out = socket.getOutputStream();
      for (ByteString data = queue.take(); !data.isEmpty(); data = queue.take()) {
        data.writeTo(out);
        account(-data.size() - CHUNK_OVERHEAD);
      }
    } catch (IOException | InterruptedException e) {
      // The other end sees a broken connection.
    } finally {
      close();
    }
  }

  @Override
  public void onNext(TunnelChunk chunk) {
    greeted.complete(null);
    ByteString data = chunk.getData();
    if (data.isEmpty()) {
      return;
    }
    if (data.size() <= CHUNK_BYTES && account(data.size() + CHUNK_OVERHEAD)) {
      queue.add(data);
    } else {
      close();
    }
  }

  /** Returns whether there is room. */
  private synchronized boolean account(int bytes) {
    if (closed) {
      return false;
    }
    queuedBytes += bytes;
    return queuedInProcess.addAndGet(bytes) <= MAX_QUEUED_BYTES || queuedBytes <= 2 * CHUNK_BYTES;
  }

  @Override
  public void onError(Throwable failure) {
    close();
  }

  @Override
  public void onCompleted() {
    close();
  }

  /** Drops what is on its way, as a broken connection does. */
  void close() {
    synchronized (this) {
      if (closed) {
        return;
      }
      closed = true;
      queuedInProcess.addAndGet(-queuedBytes);
    }
    // From here on nobody else sends, or adds to what is owned.
    ended.complete(null);
    greeted.completeExceptionally(new IOException("the relay could not connect"));
    queue.clear();
    queue.add(ByteString.EMPTY);
    mayBeReady.release();
    owned.forEach(TunnelEnd::closeQuietly);
    stream.thenAccept(
        it ->
            it.onError(Status.UNAVAILABLE.withDescription("the tunnel has closed").asException()));
  }

  private static void closeQuietly(Closeable resource) {
    try {
      resource.close();
    } catch (IOException e) {
      // Nothing more is read from it or written to it.
    }
  }
}
