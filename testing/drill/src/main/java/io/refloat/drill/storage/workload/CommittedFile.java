package io.refloat.drill.storage.workload;

import io.refloat.storage.FileReader;
import io.refloat.storage.Locator;
import io.refloat.storage.SharedStorage;
import io.refloat.storage.StoragePath;
import java.nio.ByteBuffer;
import java.util.random.RandomGenerator;

/** A file whose commit by the writer numbered {@code author} was acknowledged. */
record CommittedFile(Patience patience, StoragePath path, int author, Locator locator)
    implements Stored {
  /** Reads it by its name, and by the locator from its commit, which faults may have outdated. */
  @Override
  public void verify(SharedStorage storage, RandomGenerator random) throws InterruptedException {
    verify(patience.insist(() -> storage.openFile(path)), random);
    verify(patience.insist(() -> storage.openFile(path, locator)), random);
  }

  /** Reads it in ranges that start and end anywhere. */
  private void verify(FileReader file, RandomGenerator random) throws InterruptedException {
    byte[] expected = Contents.file(path, author);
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
