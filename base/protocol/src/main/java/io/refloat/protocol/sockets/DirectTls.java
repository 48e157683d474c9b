package io.refloat.protocol.sockets;

import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.ssl.SslHandler;
import java.nio.ByteBuffer;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLException;

/**
 * Takes turns with Netty's handler at the engine of a connection whose handshake is over. It goes
 * only while that handler holds nothing, so records meet the engine in the order of the socket.
 */
final class DirectTls {
  /** So that what is sent makes one record. */
  static final int MOST_BYTES = 16_000;

  private static final byte APPLICATION_DATA = 23;
  private static final int HEADER_BYTES = 5;

  /** The handler's, from which plain bytes go on. */
  final ChannelHandlerContext context;

  private final SSLEngine engine;
  private final FrameEnds records;

  DirectTls(ChannelHandlerContext context, FrameEnds records) {
    this.context = context;
    this.records = records;
    engine = ((SslHandler) context.handler()).engine();
  }

  boolean isBetweenRecords() {
    return records.isBetweenFrames();
  }

  /**
   * Opens the whole records that {@code wire} begins with, and leaves it at the first other byte.
   * False if the peer has said that it is closing.
   */
  boolean open(ByteBuffer wire, ByteBuffer plain) throws SSLException {
    int end = wire.limit();
    while (wire.remaining() >= HEADER_BYTES && wire.get(wire.position()) == APPLICATION_DATA) {
      int length = HEADER_BYTES + wire.getChar(wire.position() + 3);
      if (length > wire.remaining()) {
        break;
      }
      SSLEngineResult result = engine.unwrap(wire.limit(wire.position() + length), plain);
      wire.limit(end);
      if (result.getStatus() == SSLEngineResult.Status.CLOSED) {
        return false;
      }
      require(result, length);
    }
    return true;
  }

  void seal(ByteBuffer plain, ByteBuffer wire) throws SSLException {
    // The engine may first give a message of its own, as when the peer has changed its key.
    SSLEngineResult result;
    do {
      result = engine.wrap(plain, wire);
    } while (plain.hasRemaining()
        && result.getStatus() == SSLEngineResult.Status.OK
        && result.bytesProduced() > 0);
    if (plain.hasRemaining()) {
      throw new SSLException("a record could not be made: " + result);
    }
  }

  private static void require(SSLEngineResult result, int length) throws SSLException {
    if (result.getStatus() != SSLEngineResult.Status.OK || result.bytesConsumed() != length) {
      throw new SSLException("a record could not be opened: " + result);
    }
  }
}
