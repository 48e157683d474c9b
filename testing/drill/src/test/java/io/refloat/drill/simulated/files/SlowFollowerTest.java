package io.refloat.drill.simulated.files;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.refloat.protocol.Network;
import io.refloat.simulation.SimulatedNode;
import io.refloat.storage.LogReader;
import io.refloat.storage.LogWriter;
import io.refloat.storage.StoragePath;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A standby follows a log whose writer is quiet, while every call takes 200 ms. */
class SlowFollowerTest {
  @TempDir Path scratch;

  @Test
  void itLooksForTheWriterLessOften() {
    RepairScenario.runAtNewest(
        scratch,
        3,
        6,
        it -> {
          var log = new StoragePath("log");
          LogWriter writer = it.startLog(log, 1);
          SimulatedNode standby = it.service.simulation.node("standby");
          it.service.simulation.links().delay("standby", Duration.ofMillis(100));
          var calls = new AtomicInteger();
          Network counted =
              Reflection.newProxy(
                  Network.class,
                  (_, method, arguments) -> {
                    calls.addAndGet(method.getName().equals("call") ? 1 : 0);
                    return method.invoke(standby.network(), arguments);
                  });
          try (LogReader reader = it.service.connect(standby, counted).readLog(log, 0)) {
            assertThat(reader.next(RepairScenario.WAIT)).isInstanceOf(LogReader.Entries.class);
            calls.set(0);
            assertThat(reader.next(RepairScenario.WAIT)).isInstanceOf(LogReader.Idle.class);
            assertThat(calls.get()).isLessThan(330);

            writer.append(new byte[1]).join();
            assertThat(reader.next(RepairScenario.SECOND)).isInstanceOf(LogReader.Entries.class);
          }
          standby.kill();
        });
  }
}
