package io.refloat.hdfs;

import io.refloat.storage.SharedStorage;
import io.refloat.storage.SharedStorageContract;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;

class HdfsStorageTest extends SharedStorageContract {
  private static TestHdfs hdfs;

  @BeforeAll
  static void startHdfs(@TempDir Path folder) throws IOException {
    hdfs = new TestHdfs(folder);
  }

  @AfterAll
  static void stopHdfs() {
    hdfs.close();
  }

  @Override
  protected SharedStorage connect() {
    return hdfs.connect();
  }
}
