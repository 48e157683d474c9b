package io.refloat.protocol;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http2.Http2CodecUtil;

/**
 * Tells a port what a connection is for, by its first bytes. The caller states a limit on headers
 * that nobody else would, which is harmless to a port that ignores it. It grants nothing but the
 * choice of a thread.
 */
enum ConnectionMark {
  /** Counts only where no certificate can tell a node from a client. */
  NODE(0x524e),
  /** It carries only what may wait for a {@link Beat}. */
  PATIENT(0x5250);

  final int headerLimit;

  ConnectionMark(int headerLimit) {
    this.headerLimit = headerLimit;
  }

  /** The preface and the settings are sent in one small packet. */
  boolean isIn(ByteBuf firstBytes) {
    ByteBuf setting =
        Unpooled.buffer()
            .writeChar(Http2CodecUtil.SETTINGS_MAX_HEADER_LIST_SIZE)
            .writeInt(headerLimit);
    return ByteBufUtil.indexOf(setting, firstBytes) >= 0;
  }
}
