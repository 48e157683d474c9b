package io.refloat.drill.simulated.files;

import static io.refloat.drill.simulated.files.RepairScenario.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.refloat.fileservice.client.FileService;
import io.refloat.protocol.Address;
import io.refloat.protocol.Network;
import io.refloat.protocol.files.CatalogGrpc;
import io.refloat.protocol.files.EndLogsRequest;
import io.refloat.protocol.files.FenceRequest;
import io.refloat.simulation.SimulatedNode;
import io.refloat.storage.StorageException;
import io.refloat.storage.StoragePath;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A deletion fences a live log first, and that request may arrive when the log is gone. */
class LateFenceTest {
  private static final StoragePath LOG = new StoragePath("log");

  private final List<Runnable> repeats = new ArrayList<>();

  @TempDir Path scratch;

  @Test
  void aRepeatOfItDoesNotBringTheNameBack() {
    run(it -> deleter(it, () -> true).delete(LOG));
  }

  @Test
  void norDoesThatOfADeletionWhichFailedAndWasMadeAgain() {
    run(
        it -> {
          FileService unheard = deleter(it, () -> false);
          assertThatThrownBy(() -> unheard.delete(LOG)).isInstanceOf(StorageException.class);
          it.client.delete(LOG);
        });
  }

  @Test
  void aDeletionThatAnotherOvertakesSucceeds() {
    run(
        it -> {
          BooleanSupplier afterARival =
              () -> {
                it.client.delete(LOG);
                return true;
              };
          deleter(it, afterARival).delete(LOG);
        });
  }

  private void run(RepairScenario.Script deletion) {
    RepairScenario.run(
        scratch,
        3,
        3,
        it -> {
          repeats.clear();
          it.startLog(LOG, 3);
          deletion.play(it);

          assertThat(repeats).isNotEmpty();
          repeats.forEach(Runnable::run);
          it.driver.sleep(SECOND);

          assertThat(it.client.list("", "", 10)).isEmpty();
        });
  }

  /** A client whose fences and seals are kept in {@link #repeats}, whether or not they arrive. */
  private FileService deleter(RepairScenario it, BooleanSupplier arrives) {
    SimulatedNode process = it.service.simulation.node("deleter");
    Network real = process.network();
    Network overheard =
        Reflection.newProxy(
            Network.class,
            (_, method, args) -> {
              if (method.getName().equals("call") && args[0] instanceof Address to) {
                switch (args[2]) {
                  case FenceRequest one ->
                      repeats.add(() -> real.call(to, CatalogGrpc.getFenceMethod(), one, SECOND));
                  case EndLogsRequest all ->
                      repeats.add(() -> real.call(to, CatalogGrpc.getEndLogsMethod(), all, SECOND));
                  default -> {
                    return method.invoke(real, args);
                  }
                }
                if (!arrives.getAsBoolean()) {
                  return new CompletableFuture<>();
                }
              }
              return method.invoke(real, args);
            });
    return it.service.connect(process, overheard);
  }
}
