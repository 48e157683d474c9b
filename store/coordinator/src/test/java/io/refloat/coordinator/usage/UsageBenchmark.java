package io.refloat.coordinator.usage;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.refloat.protocol.UsageTally;
import io.refloat.protocol.usage.UsageCounts;
import io.refloat.protocol.usage.UsageReport;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * What full reports from 600 servers cost a coordinator. It is not part of the tests; run it with
 * {@code ./dev mvn -q -pl :refloat-coordinator -am package -Dtest=UsageBenchmark} and read {@code
 * target/surefire-reports}.
 */
class UsageBenchmark {
  private static final int SERVERS = 600;
  private static final int SECONDS = 10;

  private final SplittableRandom random = new SplittableRandom();

  @Test
  void measure() throws InvalidProtocolBufferException {
    for (int round = 0; round < 4; round++) {
      measure(80);
      measure(5_000);
    }
  }

  private void measure(int callers) throws InvalidProtocolBufferException {
    long bytes = 0;
    long parsing = 0;
    long adding = 0;
    var seconds = new ArrayList<UsagePeriod>();
    for (int second = 0; second < SECONDS; second++) {
      List<ByteString> sent =
          LongStream.range(0, SERVERS).mapToObj(it -> report(it, callers)).toList();
      var reports = new ArrayList<UsageReport>();
      long start = cpuNanos();
      for (ByteString report : sent) {
        bytes += report.size();
        reports.add(UsageReport.parseFrom(report));
      }
      long parsed = cpuNanos();
      seconds.add(new UsagePeriod());
      reports.forEach(seconds.getLast()::add);
      parsing += parsed - start;
      adding += cpuNanos() - parsed;
    }
    long start = cpuNanos();
    var sums = new UsagePeriod();
    seconds.forEach(sums::add);
    var window = new UsageHistory.Window(sums, Duration.ofSeconds(SECONDS));
    int lines = new UsageRanking(window, UsageNames.NONE).top().getCallersCount();
    System.out.printf(
        "%d callers, each second: %d KB, %.1f ms parsing, %.1f ms adding. Ranking %d: %.1f ms%n",
        callers,
        bytes / SECONDS / 1000,
        (double) parsing / SECONDS / 1e6,
        (double) adding / SECONDS / 1e6,
        lines,
        (double) (cpuNanos() - start) / 1e6);
  }

  private ByteString report(long server, int callers) {
    var report = UsageReport.newBuilder().setIncarnation(server);
    for (int flow = 0; flow < 80; flow++) {
      int caller = random.nextInt(callers);
      report
          .addFlowsBuilder()
          .setCaller("team-" + caller)
          .setTableId(caller % 500)
          .setCounts(counts());
    }
    for (int row = 0; row < 16; row++) {
      var key = ByteString.copyFromUtf8("host-%032d".formatted(random.nextInt(1 << 20)));
      report.addRowsBuilder().setCaller("team-1").setTableId(1).setKey(key).setCounts(counts());
    }
    return report.build().toByteString();
  }

  private UsageCounts counts() {
    var tally = new UsageTally();
    tally.addWork(random.nextLong(100_000), random.nextLong(10_000));
    tally.addAnswers(100, 0, random.nextLong(100_000));
    for (int call = 0; call < 10; call++) {
      tally.addLatency(10, random.nextLong(1_000_000, 50_000_000), true);
    }
    return tally.toWire();
  }

  private static long cpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }
}
