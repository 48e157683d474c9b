package io.refloat.drill.storage.workload;

import io.refloat.storage.FileReader;
import io.refloat.storage.SharedStorage;
import io.refloat.storage.StoragePath;
import java.nio.ByteBuffer;
import java.util.random.RandomGenerator;

/** A file whose commit by the writer numbered {@code author} was acknowledged. */
record CommittedFile(Patience patience, StoragePath path, int author) implements Stored {
  /** Reads it in ranges that start and end anywhere. */
  @Override
  public void verify(SharedStorage storage, RandomGenerator random) throws InterruptedException {
    byte[] expected = Contents.file(path, author);
    FileReader file = patience.insist(() -> storage.openFile(path));
    BrokenPromise.unless(
        file.length() == expected.length, "it has %d bytes of %d", file.length(), expected.length);
    int end = expected.length;
    while (end > 0) {
      int from = random.nextInt(4) == 0 ? 0 : random.nextInt(end);
      int length = end - from;
      ByteBuffer found = patience.insist(() -> file.read(from, length));
      BrokenPromise.unless(
          found.equals(ByteBuffer.wrap(expected, from, length)),
          "wrong bytes between %d and %d",
          from,
          end);
      end = from;
    }
  }
}
