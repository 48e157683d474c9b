package io.refloat.fileservice.node;

import java.io.IOException;

/**
 * Keeps zeros ahead of a log's small appends. Syncing a file that has grown writes its size and its
 * new blocks' places too, which costs about as much again as syncing the bytes.
 *
 * <p>The zeros go when the stream ends, but a crash leaves them. To a reader they are a torn tail.
 * They always end with a page, which is how an inventory knows to leave them out. For one thread.
 */
final class Preallocation {
  static final int PAGE_BYTES = 4 << 10;
  static final int STEP_BYTES = 64 << 10;

  /** Holds a server's usual append. Larger ones would write each byte twice, and gain little. */
  static final int SMALL_BYTES = 16 << 10;

  private final CopyFile file;
  private long framesEnd;
  private long zerosEnd;

  Preallocation(CopyFile file) {
    this.file = file;
  }

  /** Call before each write. A copy that never gets past its first step is not worth padding. */
  void prepare(long offset, long length) throws IOException {
    framesEnd = offset + length;
    if (framesEnd > zerosEnd && offset >= STEP_BYTES && length > 0 && length <= SMALL_BYTES) {
      zerosEnd = (framesEnd / STEP_BYTES + 1) * STEP_BYTES;
      // A page at a time, or the kernel would cache them, and count them as written, as one.
      for (long page = framesEnd / PAGE_BYTES + 1; page < zerosEnd / PAGE_BYTES; page++) {
        file.writeZeros(page * PAGE_BYTES, PAGE_BYTES);
      }
    }
  }

  /** Cuts nothing that was written, even by a write that failed: a sealer may have counted it. */
  void remove() throws IOException {
    if (zerosEnd > framesEnd) {
      file.truncate(framesEnd);
    }
  }
}
