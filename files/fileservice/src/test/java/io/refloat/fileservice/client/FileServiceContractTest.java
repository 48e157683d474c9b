package io.refloat.fileservice.client;

import io.refloat.fileservice.LocalFileService;
import io.refloat.storage.SharedStorage;
import io.refloat.storage.SharedStorageContract;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;

class FileServiceContractTest extends SharedStorageContract {
  private static LocalFileService service;

  @BeforeAll
  static void start(@TempDir Path folder) {
    service = new LocalFileService(folder, 4, 1);
  }

  @AfterAll
  static void stop() {
    service.close();
  }

  @Override
  protected SharedStorage connect() {
    return service.connect();
  }
}
