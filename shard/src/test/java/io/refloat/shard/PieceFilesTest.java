package io.refloat.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.refloat.environment.Environment;
import io.refloat.storage.StorageException;
import io.refloat.storage.StoragePath;
import io.refloat.storage.memory.Faults;
import io.refloat.storage.memory.MemoryStorage;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PieceFilesTest {
  @Test
  void manyShardsShareOneLookUpButNotAFailure() {
    var storage = new MemoryStorage(Environment.system());
    var path = new StoragePath("split/1/1");
    storage.createFile(path).commit();
    var lookUps = new AtomicInteger();
    storage.inject(
        (_, _) -> lookUps.incrementAndGet() == 1 ? new Faults.Fate.Refuse() : Faults.Fate.PROMPT);
    var files = new PieceFiles(storage);

    assertThatThrownBy(() -> files.open(path)).isInstanceOf(StorageException.class);
    IntStream.range(0, 400).parallel().forEach(_ -> files.open(path));

    assertThat(lookUps).hasValue(2);
  }
}
