package io.refloat.storage.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.refloat.environment.Environment;
import io.refloat.storage.LogWriter;
import io.refloat.storage.SharedStorage;
import io.refloat.storage.SharedStorageContract;
import io.refloat.storage.StorageException;
import io.refloat.storage.StoragePath;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class MemoryStorageTest extends SharedStorageContract {
  private final MemoryStorage memory = new MemoryStorage(Environment.system());

  @Override
  protected SharedStorage connect() {
    MemoryStorage client = memory.connect(Environment.system());
    client.inject(Faults.random(Environment.system(), Duration.ofMillis(1), 0));
    return client;
  }

  @Test
  void anAppendWhoseReplyIsLostIsInTheLogAndEndsTheWriter() {
    var path = new StoragePath("log");
    try (LogWriter writer = memory.createLog(path)) {
      memory.inject(Faults.on(Faults.Call.APPEND, "log", new Faults.Fate.LoseReply()));
      assertThatThrownBy(() -> writer.append(new byte[1]).join())
          .hasCauseInstanceOf(StorageException.class);
      memory.inject(Faults.NONE);
      assertThatThrownBy(() -> writer.append(new byte[1]).join())
          .hasCauseInstanceOf(StorageException.class);
    }
    assertThat(memory.fenceLog(path).end()).isEqualTo(1);
  }
}
