package io.refloat.server.scheduling;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.environment.Environment;
import io.refloat.protocol.data.Origin;
import io.refloat.server.scheduling.Caller.Priority;
import io.refloat.shard.budget.MemoryBudget;
import io.refloat.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongConsumer;
import org.junit.jupiter.api.Test;

/** The real door, before a log that takes one call after another at 10 MB a second. */
class BulkPaceTest {
  private static final long BYTES_PER_SECOND = 10_000_000;
  private static final int SMALL_BYTES = 10_000;
  private static final Caller JOB = new Caller("job", Priority.NORMAL);
  private static final Origin BULK = Origin.newBuilder().setBulk(true).addWaited(1).build();

  @Test
  void aJobThatFillsTheLogIsSlowedUntilOthersAreQuickAndStillGetsOn() {
    run(
        it -> {
          it.startJob(4, BULK);
          it.watch(30);

          assertThat(it.p99OfOthers()).isLessThan(ofMillis(30));
          assertThat(it.shareOfJob(30)).isGreaterThan(0.3);
        });
  }

  @Test
  void soIsABulkLoad() {
    run(
        it -> {
          it.startLoad(16);
          it.watch(30);

          assertThat(it.p99OfOthers()).isLessThan(ofMillis(40));
          assertThat(it.shareOfJob(30)).isGreaterThan(0.1);
        });
  }

  @Test
  void workWhoseSenderDoesNotWaitIsNeverSlowed() {
    run(
        it -> {
          it.startJob(4, BULK.toBuilder().setBulk(false).build());
          it.watch(10);

          assertThat(it.p99OfOthers()).isGreaterThan(ofMillis(200));
          assertThat(it.shareOfJob(10)).isGreaterThan(0.8);
        });
  }

  @Test
  void aJobThatIsLeftAloneHasTheWholeServer() {
    run(
        it -> {
          it.startJob(4, BULK);
          it.watch(5);
          it.othersGoOn = false;
          it.watch(2);
          it.watch(5);

          assertThat(it.shareOfJob(5)).isGreaterThan(0.95);
        });
  }

  @Test
  void soHasOneThatHarmsNobody() {
    run(
        it -> {
          it.othersUseTheLog = false;
          it.startJob(4, BULK);
          it.watch(10);
          it.watch(5);

          assertThat(it.shareOfJob(5)).isGreaterThan(0.95);
        });
  }

  @Test
  void andOneBesideOthersWhoHaveBecomeSlowForAnotherReason() {
    run(
        it -> {
          it.othersUseTheLog = false;
          it.startJob(4, BULK);
          it.watch(5);
          it.delayOfOthers = ofMillis(60);
          it.watch(90);
          it.watch(5);

          assertThat(it.shareOfJob(5)).isGreaterThan(0.95);
        });
  }

  @Test
  void aJobGivesWayToARecoveryAndGoesOnAfterIt() {
    run(
        it -> {
          it.othersUseTheLog = false;
          it.startJob(4, BULK);
          it.watch(10);
          it.scheduler.yieldToRecovery(true);
          it.watch(2);
          it.watch(3);
          assertThat(it.shareOfJob(3)).isBetween(0.005, 0.3);

          it.scheduler.yieldToRecovery(false);
          it.watch(2);
          assertThat(it.shareOfJob(2)).isGreaterThan(0.8);
        });
  }

  @Test
  void noCallOfAJobWithManyClientsWaitsForLongEnoughToTimeOut() {
    run(
        it -> {
          it.othersUseTheLog = false;
          it.scheduler.yieldToRecovery(true);
          it.mostBytesOfJob = 32 << 10;
          it.startJob(1_000, BULK);
          it.watch(60);

          assertThat(it.longestOfJob).isLessThan(ofSeconds(15));
        });
  }

  @Test
  void norDoesOneWithAShortTimeoutBehindThoseWithLongOnes() {
    run(
        it -> {
          it.othersUseTheLog = false;
          it.scheduler.yieldToRecovery(true);
          it.mostBytesOfJob = 32 << 10;
          it.startJob(200, BULK);
          it.watch(10);

          var hasBegun = new AtomicBoolean();
          Admissions.ofOne(it.scheduler, JOB, 1, BULK, 2_000)
              .begin(false, () -> hasBegun.set(true));
          it.watch(1);

          assertThat(hasBegun).isTrue();
        });
  }

  private static final class Rig {
    final RequestScheduler scheduler;
    boolean othersGoOn = true;
    boolean othersUseTheLog = true;
    Duration delayOfOthers = Duration.ZERO;
    int mostBytesOfJob = 2 << 20;
    Duration longestOfJob = Duration.ZERO;

    private final Environment node;
    private final List<Duration> ofOthers = new ArrayList<>();
    private long bytesOfJob;
    private long logFreeNanos;

    Rig(Environment node) {
      this.node = node;
      scheduler = new RequestScheduler(node, new MemoryBudget(node, 256 << 20), Runnable::run);
      logFreeNanos = node.nanos();
    }

    /** Counts afresh, while the others make 100 small calls a second. */
    void watch(int seconds) throws InterruptedException {
      ofOthers.clear();
      bytesOfJob = 0;
      for (int i = 0; i < 100 * seconds; i++) {
        if (othersGoOn) {
          long from = node.nanos();
          Admission admission =
              Admissions.ofOne(scheduler, Caller.NAMELESS, 1, Origin.getDefaultInstance(), 70_000);
          admission.begin(
              true,
              () ->
                  end(
                      admission,
                      othersUseTheLog ? append(SMALL_BYTES) : delayOfOthers,
                      _ -> ofOthers.add(node.since(from))));
        }
        node.sleep(ofMillis(10));
      }
    }

    void startJob(int clients, Origin origin) {
      for (int client = 0; client < clients; client++) {
        sendForEver(origin, 128 << 10);
      }
    }

    void startLoad(int files) {
      int bytes = 128 << 10;
      for (int file = 0; file < files; file++) {
        node.start(
            "file",
            () -> {
              try {
                while (true) {
                  try (var _ = scheduler.admitChunk(JOB.name(), 1, bytes)) {
                    node.sleep(append(bytes));
                    bytesOfJob += bytes;
                  }
                }
              } catch (InterruptedException _) {
                // The test is over.
              }
            });
      }
    }

    Duration p99OfOthers() {
      return ofOthers.stream().sorted().toList().get(ofOthers.size() * 99 / 100);
    }

    double shareOfJob(int seconds) {
      return (double) bytesOfJob / (double) (seconds * BYTES_PER_SECOND);
    }

    private void sendForEver(Origin origin, long credit) {
      long bytes = Math.min(credit, mostBytesOfJob);
      long from = node.nanos();
      Admission admission = Admissions.ofOne(scheduler, JOB, 1, origin, 70_000);
      admission.firstFlow().charge(Cost.ofBytes(bytes), from);
      LongConsumer goOn =
          granted -> {
            bytesOfJob += bytes;
            Duration took = node.since(from);
            longestOfJob = took.compareTo(longestOfJob) > 0 ? took : longestOfJob;
            sendForEver(origin, granted);
          };
      admission.begin(false, () -> end(admission, append(bytes), goOn));
    }

    private Duration append(long bytes) {
      logFreeNanos =
          Math.max(logFreeNanos, node.nanos()) + bytes * 1_000_000_000 / BYTES_PER_SECOND;
      return Duration.ofNanos(logFreeNanos - node.nanos());
    }

    private void end(Admission admission, Duration after, LongConsumer withCredit) {
      node.after(
          after,
          () -> {
            admission.firstFlow().charge(Cost.ITEM, node.nanos());
            admission.answered(List.of(0), _ -> null, false, node.nanos());
            admission.release();
            withCredit.accept(scheduler.credit(admission.firstFlow()));
          });
    }
  }

  private static void run(Script script) {
    Simulation.run(
        1,
        simulation -> {
          var rig = new Rig(simulation.driver());
          rig.watch(5);
          script.run(rig);
        });
  }

  private interface Script {
    void run(Rig rig) throws InterruptedException;
  }
}
