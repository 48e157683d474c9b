package io.refloat.protocol;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http2.Http2CodecUtil;

/**
 * Tells a node's connection from a client's by its first bytes, where no certificate can. A node
 * states a limit on headers that nobody else would, which is harmless to a port that ignores it. It
 * grants nothing but the choice of a thread.
 */
final class NodeMark {
  static final int HEADER_LIMIT = 0x524e;

  private NodeMark() {}

  /** The preface and the settings are sent in one small packet. */
  static boolean isIn(ByteBuf firstBytes) {
    ByteBuf setting =
        Unpooled.buffer()
            .writeChar(Http2CodecUtil.SETTINGS_MAX_HEADER_LIST_SIZE)
            .writeInt(HEADER_LIMIT);
    return ByteBufUtil.indexOf(setting, firstBytes) >= 0;
  }
}
