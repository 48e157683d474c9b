package io.refloat.hdfs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.reflect.Reflection;
import io.refloat.environment.Environment;
import io.refloat.hdfs.names.HdfsTree;
import io.refloat.hdfs.names.LeaseLimit;
import io.refloat.storage.LogWriter;
import io.refloat.storage.SharedStorage;
import io.refloat.storage.StoragePath;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LoweredLeaseLimitTest {
  private static final StoragePath LOG = new StoragePath("log");

  @Test
  void openLogsAreClosedWholeAndNoMoreBegunUntilTheLimitIsBack(@TempDir Path disks)
      throws IOException {
    try (var hdfs = new TestHdfs(disks, List.of("a1", "b1", "c1"), Map.of());
        HdfsTree tree = hdfs.tree();
        SharedStorage storage = hdfs.connectKnowingWebPort(hdfs.webPort(), withShortMinutes())) {
      assertThat(tree.delete(LeaseLimit.RECORD)).isTrue();
      LogWriter writer = storage.createLog(LOG);
      writer.append(new byte[1]).join();

      hdfs.restartNameNodeWith(Map.of(LeaseLimit.SETTING, "1200"));

      await("no file is left for the NameNode to cut")
          .atMost(TestHdfs.PATIENCE)
          .ignoreExceptions()
          .until(() -> !tree.client().listOpenFiles().hasNext());
      assertThat(writer.append(new byte[1])).failsWithin(TestHdfs.PATIENCE);
      assertThatThrownBy(() -> storage.createLog(new StoragePath("refused")))
          .hasMessageContaining("after 1200 s");

      hdfs.restartNameNodeWith(Map.of());

      await()
          .atMost(TestHdfs.PATIENCE)
          .ignoreExceptions()
          .until(() -> storage.fenceLog(LOG).end() == 1);
      await()
          .atMost(TestHdfs.PATIENCE)
          .ignoreExceptions()
          .until(
              () ->
                  storage
                          .createLog(new StoragePath("log-" + System.nanoTime()))
                          .append(new byte[1])
                          .join()
                      == 0);
    }
  }

  /** A sleep of just a minute takes a fifth of a second. */
  private static Environment withShortMinutes() {
    Environment real = Environment.system();
    return Reflection.newProxy(
        Environment.class,
        (_, method, arguments) -> {
          boolean isMinute =
              method.getName().equals("sleep") && arguments[0].equals(Duration.ofMinutes(1));
          try {
            return method.invoke(
                real, isMinute ? new Object[] {Duration.ofMillis(200)} : arguments);
          } catch (InvocationTargetException e) {
            throw e.getTargetException();
          }
        });
  }
}
