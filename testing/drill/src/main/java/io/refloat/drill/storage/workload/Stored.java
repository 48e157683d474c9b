package io.refloat.drill.storage.workload;

import io.refloat.storage.SharedStorage;
import io.refloat.storage.StoragePath;
import java.util.random.RandomGenerator;

/** Something that storage has promised to keep. */
sealed interface Stored permits WrittenLog, CommittedFile {
  StoragePath path();

  /** Reads all of it, and throws if it is not as it was promised to be. */
  void verify(SharedStorage storage, RandomGenerator random) throws InterruptedException;
}
