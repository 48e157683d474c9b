package io.refloat.coordinator.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.coordinator.state.SplitPart;
import io.refloat.storage.FencedLog;
import io.refloat.storage.FencedLog.Span;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SplitPlanTest {
  private static final long MB = 1 << 20;

  @Test
  void everyEntryIsInExactlyOneTaskOrRecordedPart() {
    var random = new Random(1);
    for (int round = 0; round < 2_000; round++) {
      var spans = new ArrayList<Span>();
      long first = random.nextInt(1_000);
      long end = first;
      for (int i = random.nextInt(30); i > 0; i--) {
        spans.add(new Span(end, end + 1 + random.nextInt(200), random.nextLong(200 * MB)));
        end = spans.getLast().end();
      }
      var log = new FencedLog(first, end, spans);
      List<SplitPart> done =
          SplitPlan.tasks(log, List.of(), random.nextInt(100)).stream()
              .filter(_ -> random.nextBoolean())
              .map(task -> new SplitPart(task.first(), task.end(), 0, "out", List.of()))
              .toList();

      LongStream inTasks =
          SplitPlan.tasks(log, done, random.nextInt(100)).stream()
              .flatMapToLong(task -> LongStream.range(task.first(), task.end()));
      LongStream inParts =
          done.stream().flatMapToLong(it -> LongStream.range(it.first(), it.end()));
      assertThat(LongStream.concat(inTasks, inParts).sorted().toArray())
          .isEqualTo(LongStream.range(first, end).toArray());
    }
  }

  @ParameterizedTest
  @CsvSource({"1, 9, 1", "256, 9, 9", "2048, 28, 56", "2048, 560, 64", "2048, 1, 32"})
  void survivorsGetEqualSharesInTasksOfBoundedSize(long megabytes, int survivors, int tasks) {
    var log = new FencedLog(0, 100_000, List.of(new Span(0, 100_000, megabytes * MB)));
    assertThat(SplitPlan.tasks(log, List.of(), survivors)).hasSize(tasks);
  }
}
