package io.refloat.drill.bench;

import io.refloat.drill.WaitTimes;
import io.refloat.protocol.Address;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.ExecutionException;

/** Bare TCP to a {@link LinkPeer} on another machine. */
public record LinkBench(Address peer, Duration each) {
  private static final int MANY_STREAMS = 4;
  private static final int BLOCK_BYTES = 256 << 10;
  private static final Duration PATIENCE = Duration.ofSeconds(30);
  private static final Duration RETRY_EVERY = Duration.ofMillis(100);

  /** Bytes flow from the peer to this machine. */
  public record Figures(
      String peer,
      double roundTripP50Ms,
      double roundTripP99Ms,
      long mbPerS,
      long manyStreamsMbPerS) {}

  /** Waits a while for a peer that has not begun to listen. */
  public Figures run() throws IOException, InterruptedException, ExecutionException {
    var trips = new WaitTimes();
    try (Socket socket = connect()) {
      Workers.repeat(each, trips, () -> echo(socket));
    }
    return new Figures(
        peer.toString(),
        trips.percentileMs(50),
        trips.percentileMs(99),
        Workers.mega(Workers.perSecond(1, this::receive)),
        Workers.mega(Workers.perSecond(MANY_STREAMS, this::receive)));
  }

  private void echo(Socket socket) throws IOException {
    socket.getOutputStream().write(LinkPeer.ECHO);
    if (socket.getInputStream().read() != LinkPeer.ECHO) {
      throw stopped();
    }
  }

  private long receive() throws IOException, InterruptedException {
    try (Socket socket = connect()) {
      socket.getOutputStream().write(LinkPeer.FLOOD);
      var block = new byte[BLOCK_BYTES];
      Workers.Step step =
          () -> {
            if (socket.getInputStream().readNBytes(block, 0, BLOCK_BYTES) < BLOCK_BYTES) {
              throw stopped();
            }
          };
      return BLOCK_BYTES * Workers.repeat(each, new WaitTimes(), step);
    }
  }

  private Socket connect() throws IOException, InterruptedException {
    long start = System.nanoTime();
    while (true) {
      var socket = new Socket();
      try {
        socket.setTcpNoDelay(true);
        socket.setSoTimeout((int) PATIENCE.toMillis());
        socket.connect(new InetSocketAddress(peer.host(), peer.port()), (int) PATIENCE.toMillis());
        return socket;
      } catch (IOException e) {
        socket.close();
        if (!(e instanceof ConnectException) || System.nanoTime() - start > PATIENCE.toNanos()) {
          throw new IOException("cannot reach " + peer + ": " + e, e);
        }
      }
      Thread.sleep(RETRY_EVERY);
    }
  }

  private IOException stopped() {
    return new IOException(peer + " stopped serving before the measurement was over");
  }
}
