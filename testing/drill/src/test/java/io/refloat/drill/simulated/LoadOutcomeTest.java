package io.refloat.drill.simulated;

import static io.refloat.client.OperationRequest.holdTable;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.refloat.client.BulkLoad;
import io.refloat.client.RefloatException;
import io.refloat.client.RefloatException.Effect;
import io.refloat.protocol.admin.Operation.State;
import io.refloat.simulation.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** What a client is told of a bulk load is what has become of it. */
class LoadOutcomeTest extends SnapshotTestCase {
  @Test
  void aRepeatedCommitNeverDeniesALoadThatIsAttached() {
    run(
        it -> {
          try (BulkLoad load = staged(it, "new")) {
            it.admin().submit(holdTable("t").withDeadline(Duration.ofSeconds(2)));
            it.cluster()
                .simulation
                .driver()
                .after(
                    Duration.ofSeconds(1),
                    () -> it.cluster().kill(PlainCluster.COORDINATOR.host()));
            for (int i = 0; i < 2; i++) {
              assertThatThrownBy(load::commit)
                  .isInstanceOfSatisfying(
                      RefloatException.class,
                      e -> assertThat(e.effect()).isEqualTo(Effect.UNKNOWN));
            }
            it.cluster().startCoordinator(it.cluster().storage);

            assertThat(load.commit().getState()).isEqualTo(State.COMPLETED);
          }
          assertThat(it.rows("t")).contains("new");
        });
  }

  /**
   * The coordinator takes one step for each request, so other requests set the cancel's instant.
   */
  @Test
  void aLoadIsEitherCancelledOrAttached() {
    run(
        it -> {
          var accepted = new ArrayList<Boolean>();
          for (int steps = 0; steps < 12; steps++) {
            try (BulkLoad load = it.cluster().client.beginBulkLoad("t")) {
              long hold = it.admin().submit(holdTable("t"));
              var attached = inBackground(it, load::commit).handle((done, _) -> done != null);
              SimulatedNode coordinator = it.cluster().node(PlainCluster.COORDINATOR.host());
              coordinator.pause();
              var others = new ArrayList<CompletableFuture<Boolean>>();
              for (int i = 0; i <= steps; i++) {
                others.add(inBackground(it, () -> it.admin().cancel(hold)));
              }
              var cancel = inBackground(it, () -> it.admin().cancel(load.id()));
              coordinator.resume();

              assertThat(others).allMatch(CompletableFuture::join);
              assertThat(cancel.join()).isNotEqualTo(attached.join());
              accepted.add(cancel.join());
            }
          }
          assertThat(accepted).contains(true, false);
        });
  }

  @Test
  void aLoadThatHasLostAFileIsNamedAndNotAttached() {
    run(
        it -> {
          try (BulkLoad load = staged(it, "new")) {
            it.cluster().storage.delete(it.files().getLast());

            assertThatThrownBy(load::commit).hasMessageContaining("which is lost");
            assertThat(it.admin().losses(true).getFirst(0).getKeys(0).getTable())
                .isEqualTo("bulk load " + load.id());
          }
          assertThat(it.rows("t")).isEqualTo(ROWS);
        });
  }

  private static BulkLoad staged(Session it, String row) {
    BulkLoad load = it.cluster().client.beginBulkLoad("t").put(row, "f", "q", "v");
    load.writeFiles();
    return load;
  }

  private static <T> CompletableFuture<T> inBackground(Session it, Supplier<T> call)
      throws InterruptedException {
    var result =
        CompletableFuture.supplyAsync(
            call, work -> it.cluster().simulation.driver().start("caller", work));
    it.cluster().sleep(Duration.ofMillis(20));
    return result;
  }
}
