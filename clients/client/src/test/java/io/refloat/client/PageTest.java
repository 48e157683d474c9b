package io.refloat.client;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static io.refloat.client.ScannerTest.CELLS;
import static io.refloat.client.ScannerTest.serverOfCells;
import static io.refloat.client.ScannerTest.withTable;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.refloat.client.ScriptedCluster.Server;
import io.refloat.protocol.data.ScanReply;
import io.refloat.simulation.Simulation;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class PageTest {
  /** The ways in which a caller can ask for a page, and not come to have it. */
  enum Loss {
    CANCELLED,
    COMPLETED_BY_ITS_CALLER,
    WAIT_TIMED_OUT,
    LATER_STAGE_GIVEN_UP,
    READ_BY_A_SIDE_STAGE_AFTER_A_WAIT_IN_VAIN,
    READ_BY_A_STAGE_THAT_IS_STILL_AT_WORK,
    NEVER_LOOKED_AT,
    PASSED_TO_A_FUTURE_THAT_WAS_GIVEN_UP,
    READ_FOR_A_FUTURE_THAT_WAS_GIVEN_UP;

    void befall(Supplier<CompletableFuture<Page>> ask) {
      CompletableFuture<Integer> other = CompletableFuture.completedFuture(1);
      switch (this) {
        case CANCELLED -> ask.get().cancel(false);
        case COMPLETED_BY_ITS_CALLER -> ask.get().complete(null);
        case WAIT_TIMED_OUT -> waitInVain(ask.get());
        case LATER_STAGE_GIVEN_UP -> giveUp(ask.get().thenApply(PageTest::cellsOf));
        case READ_BY_A_SIDE_STAGE_AFTER_A_WAIT_IN_VAIN -> {
          var page = ask.get();
          var read = page.thenApply(PageTest::cellsOf);
          waitInVain(page);
          read.join();
        }
        case READ_BY_A_STAGE_THAT_IS_STILL_AT_WORK -> {
          var read = ask.get().thenApply(PageTest::cellsOf);
          read.join();
          waitInVain(read.thenCompose(_ -> new CompletableFuture<>()));
        }
        case NEVER_LOOKED_AT -> CompletableFuture.allOf(ask.get()).join();
        case PASSED_TO_A_FUTURE_THAT_WAS_GIVEN_UP -> giveUp(other.thenCompose(_ -> ask.get()));
        case READ_FOR_A_FUTURE_THAT_WAS_GIVEN_UP ->
            giveUp(other.thenCompose(_ -> ask.get().thenApply(PageTest::cellsOf)));
      }
    }
  }

  /** The reader comes back before the page has arrived, and another one after it has. */
  @ParameterizedTest
  @EnumSource
  void everyPageThatIsLostComesAgainAndIsFetchedOnce(Loss loss) {
    for (Duration pause : List.of(Duration.ZERO, Duration.ofSeconds(1))) {
      Simulation.run(
          1,
          simulation -> {
            var cluster = new ScriptedCluster(simulation);
            var requests = new AtomicInteger();
            serverOfCells(cluster).onScan =
                request -> {
                  requests.incrementAndGet();
                  return ScannerTest.page(request);
                };
            Supplier<CompletableFuture<Page>> ask =
                cluster.table().scan(Scan.all())::firstPageAsync;
            var seen = new ArrayList<String>();

            Page page;
            do {
              loss.befall(ask);
              simulation.driver().sleep(pause);
              page = ask.get().join();
              seen.addAll(cellsOf(page));
              ask = page::nextAsync;
            } while (!page.isLast());

            assertThat(seen).isEqualTo(CELLS);
            // Five rows, of which one has three pieces, and the end.
            assertThat(requests).hasValue(8);
          });
    }
  }

  @Test
  void aScannerThatWasInterruptedGoesOnWithThePageThatItWaitedFor() {
    withTable(
        table -> {
          Scanner scanner = table.scan(Scan.all());
          Thread.currentThread().interrupt();
          assertThatThrownBy(scanner.iterator()::hasNext).hasMessageContaining("interrupted");
          assertThat(Thread.interrupted()).isTrue();

          assertThat(scanner).flatMap(ScannerTest::namesOf).isEqualTo(CELLS);
        });
  }

  @Test
  void pagesMoveNeitherTheScannerNorEachOther() {
    withTable(
        table -> {
          Scanner scanner = table.scan(Scan.all());
          Page first = scanner.firstPage();
          Page third = first.next().next();

          assertThat(cellsOf(third)).isEqualTo(CELLS.subList(2, 7));
          assertThat(cellsOf(first.next())).containsExactly("b1");
          assertThat(cellsOf(first)).containsExactly("a1");
          assertThat(first.position()).contains(copyFromUtf8("a\0"));
          assertThat(scanner.position()).contains(ByteString.EMPTY);
          assertThat(scanner).flatMap(ScannerTest::namesOf).isEqualTo(CELLS);
          assertThatThrownBy(first.rows()::clear).isInstanceOf(UnsupportedOperationException.class);
        });
  }

  @Test
  void theNextOfTheLastPageIsEmptyAndLast() {
    withTable(
        table -> {
          Page last = table.scan(Scan.all().limit(1)).firstPage();

          assertThat(last.isLast()).isTrue();
          assertThat(last.next().rows()).isEmpty();
          assertThat(last.nextAsync().join().isLast()).isTrue();
        });
  }

  @Test
  void aPageThatTimedOutCanBeAskedForAgain() {
    Simulation.run(
        1,
        simulation -> {
          var cluster = new ScriptedCluster(simulation);
          Server server = serverOfCells(cluster);
          Page first = cluster.table().scan(Scan.all()).firstPage();
          server.node.pause();
          assertThatThrownBy(first.nextAsync()::join).hasMessageContaining("no answer");
          server.node.resume();

          assertThat(cellsOf(first.next())).containsExactly("b1");
        });
  }

  @Test
  void aScanWithEmptyPagesShowsEachStretchAndCanStillBeIterated() {
    Simulation.run(
        1,
        simulation -> {
          var cluster = new ScriptedCluster(simulation);
          serverOfCells(cluster).onScan =
              request ->
                  request.getRange().getStart().isEmpty()
                      ? ScanReply.newBuilder().setResumeAt(copyFromUtf8("0")).build()
                      : ScannerTest.page(request);
          Scanner scanner = cluster.table().scan(Scan.all()).withEmptyPages();

          assertThat(scanner.firstPage().rows()).isEmpty();
          assertThat(scanner.firstPage().position()).contains(copyFromUtf8("0"));
          assertThat(scanner).flatMap(ScannerTest::namesOf).isEqualTo(CELLS);
        });
  }

  @Test
  void aPageThatIsKeptDoesNotKeepTheRestOfItsScan() {
    withTable(
        table -> {
          Page first = table.scan(Scan.all()).firstPage();
          var third = new WeakReference<>(first.next().next().rows().getFirst());
          table.scan(Scan.all()).firstPage();

          System.gc();

          assertThat(third.get()).isNull();
          assertThat(cellsOf(first.next())).containsExactly("b1");
        });
  }

  private static List<String> cellsOf(Page page) {
    return page.rows().stream().flatMap(row -> ScannerTest.namesOf(row).stream()).toList();
  }

  private static void waitInVain(CompletableFuture<?> future) {
    try {
      future.get(0, TimeUnit.SECONDS);
    } catch (TimeoutException expected) {
      return;
    } catch (Exception e) {
      throw new AssertionError(e);
    }
  }

  private static void giveUp(CompletableFuture<?> future) {
    future.completeExceptionally(new TimeoutException());
  }
}
