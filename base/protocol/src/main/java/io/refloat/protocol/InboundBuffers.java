package io.refloat.protocol;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.CompositeByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.util.function.LongConsumer;

/**
 * Makes the buffers in which one connection's bytes wait. Each is no larger than it must be, and is
 * counted from when it is made until its last user releases it.
 */
final class InboundBuffers implements ByteToMessageDecoder.Cumulator {
  /** A frame of this size goes to the heap, where its stream is, and is not counted. */
  private static final int TINY_BYTES = 1 << 10;

  /** A connection has one read at a time, and one of this size is part of what it costs anyway. */
  private static final int SMALL_READ_BYTES = 2 << 10;

  private final LongConsumer counter;

  /** {@code counter} is told of each rise on the connection's thread, and of each fall on any. */
  InboundBuffers(LongConsumer counter) {
    this.counter = counter;
  }

  /** Uncopied, a frame would keep the whole buffer that it was read into. */
  ByteBuf copyOf(ByteBufAllocator allocator, ByteBuf frame) {
    int bytes = frame.readableBytes();
    return bytes <= TINY_BYTES
        ? Unpooled.wrappedBuffer(ByteBufUtil.getBytes(frame))
        : counted(allocator.buffer(bytes).writeBytes(frame));
  }

  /**
   * Joins the start of a frame to the next read. Netty would double one buffer up to megabytes, and
   * keep it for as long as the caller left a frame unfinished.
   */
  @Override
  public ByteBuf cumulate(ByteBufAllocator allocator, ByteBuf rest, ByteBuf read) {
    ByteBuf whole = read;
    if (rest.isReadable()) {
      try {
        whole = allocator.buffer(rest.readableBytes() + read.readableBytes());
        whole.writeBytes(rest).writeBytes(read);
      } finally {
        read.release();
      }
    }
    rest.release();
    return whole.capacity() <= SMALL_READ_BYTES ? whole : counted(whole);
  }

  private ByteBuf counted(ByteBuf buffer) {
    int bytes = buffer.capacity();
    counter.accept(bytes);
    return new CompositeByteBuf(buffer.alloc(), buffer.isDirect(), 1, buffer) {
      @Override
      protected void deallocate() {
        super.deallocate();
        counter.accept(-bytes);
      }
    };
  }
}
