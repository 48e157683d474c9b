package io.refloat.server.rpc;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.refloat.protocol.data.Progress;
import io.refloat.protocol.data.Refusal;
import io.refloat.protocol.data.ScanRequest;
import io.refloat.shard.file.ReadScope;
import io.refloat.simulation.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SlowRequestLogTest {
  private final List<String> lines = new ArrayList<>();

  @Test
  void onlyASlowCallIsLoggedAndItsKeyCannotForgeALine() {
    Simulation.run(
        1,
        simulation -> {
          var log = new SlowRequestLog(simulation.driver(), ofMillis(250), lines::add);
          Runnable held =
              log.begin(ScanRequest.getDefaultInstance(), new ReadPage(1), _ -> "t", true);
          Runnable quick = begin(log, "a", 5);
          Runnable slow = begin(log, "b'\nERROR", 9_000);
          simulation.driver().sleep(ofMillis(200));
          quick.run();
          simulation.driver().sleep(ofMillis(200));
          slow.run();
          held.run();
          assertThat(lines).isEmpty();
          simulation.driver().sleep(ofSeconds(2));
        });

    assertThat(lines)
        .singleElement()
        .asString()
        .endsWith(
            "400 ms for a page of a scan of 'b\\'\\nERROR' to '' (9000 cells examined, 0 returned), in table t, shard 7");
  }

  @Test
  void aFloodIsCutShortButTheCallThatDidTheMostWorkIsShown() {
    Simulation.run(
        1,
        simulation -> {
          var log = new SlowRequestLog(simulation.driver(), ofMillis(250), lines::add);
          List<Runnable> victims =
              Stream.generate(() -> begin(log, "victim", 3)).limit(500).toList();
          Runnable culprit = begin(log, "culprit", 100_000);
          simulation.driver().sleep(ofMillis(300));
          victims.forEach(Runnable::run);
          culprit.run();
          simulation.driver().sleep(ofSeconds(2));
        });

    assertThat(lines).hasSize(11).anyMatch(line -> line.contains("culprit"));
  }

  private static Runnable begin(SlowRequestLog log, String start, long examined) {
    var scan = ScanRequest.newBuilder();
    scan.getRangeBuilder().setStart(ByteString.copyFromUtf8(start));
    return log.begin(scan.build(), new ReadPage(examined), _ -> "t", false);
  }

  private record ReadPage(long cellsExamined) implements RowOperations<Boolean, Boolean> {
    @Override
    public int count() {
      return 1;
    }

    @Override
    public long parts() {
      return 0;
    }

    @Override
    public Item item(int index) {
      return new Item(7, 0, null);
    }

    @Override
    public Supplier<Boolean> begin(int index, ReadScope scope) {
      return () -> true;
    }

    @Override
    public CompletableFuture<List<Boolean>> finish(List<Supplier<Boolean>> begun) {
      return CompletableFuture.completedFuture(List.of(true));
    }

    @Override
    public Boolean refused(Refusal refusal) {
      return false;
    }

    @Override
    public int replyBytes(Boolean answer) {
      return 0;
    }

    @Override
    public Boolean reply(List<Boolean> answers, Progress progress) {
      return true;
    }
  }
}
