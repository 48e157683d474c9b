package io.refloat.cli.data;

import io.refloat.localcluster.LocalCluster;
import java.nio.file.Path;
import java.util.Comparator;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.MethodOrdererContext;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/** The commands for data and operations, on one real cluster. Each test has a table of its own. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(StoreCommandsTest.MixedOrder.class)
class StoreCommandsTest
    implements RowCommandCases, ImportCases, ExportCases, OperationCommandCases {
  @TempDir static Path folder;

  /** JUnit's order within one class, so that moving a case to another file changes nothing. */
  static final class MixedOrder implements MethodOrderer {
    @Override
    public void orderMethods(MethodOrdererContext context) {
      context
          .getMethodDescriptors()
          .sort(Comparator.comparingInt(it -> it.getMethod().getName().hashCode()));
    }
  }

  @Override
  public Path folder() {
    return folder;
  }

  @BeforeAll
  void up() {
    succeed("cluster up --racks 3 --servers 3 --file-nodes 3 --coordinators 1 --catalog-members 5");
  }

  @AfterAll
  void down() throws InterruptedException {
    LocalCluster.killStrays(folder);
  }
}
