package io.refloat.server.recovery;

import java.nio.ByteBuffer;
import java.util.List;

/**
 * The unflushed edits of one epoch in one stretch.
 *
 * @param content whole edits in order, or nothing if they did not fit in the heir's allowance
 */
public record EditGroup(long epoch, long edits, long bytes, List<ByteBuffer> content) {
  boolean isLeftOut() {
    return content.isEmpty();
  }

  /**
   * The edits in one buffer. A splitter's chunks are not full, and would waste an heir's memory.
   */
  EditGroup joined() {
    if (isLeftOut()) {
      return this;
    }
    ByteBuffer whole = ByteBuffer.allocate(Math.toIntExact(bytes));
    content.forEach(chunk -> whole.put(chunk.duplicate()));
    return new EditGroup(epoch, edits, bytes, List.of(whole.flip()));
  }
}
