package io.refloat.server.rpc;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.refloat.environment.Environment;
import io.refloat.protocol.Callers;
import io.refloat.protocol.TrackedReply;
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
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class SlowRequestLogTest {
  private final List<String> lines = new ArrayList<>();

  @Test
  void onlyASlowCallIsLoggedAndItsKeyCannotForgeALine() {
    Simulation.run(
        1,
        simulation -> {
          var log = new SlowRequestLog(simulation.driver(), ofMillis(250), lines::add);
          Runnable held = begin(log, simulation.driver(), "", 1, true);
          Runnable quick = begin(log, simulation.driver(), "a", 5, false);
          Runnable slow = begin(log, simulation.driver(), "b'\nERROR", 9_000, false);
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
              Stream.generate(() -> begin(log, simulation.driver(), "victim", 3, false))
                  .limit(500)
                  .toList();
          Runnable culprit = begin(log, simulation.driver(), "culprit", 100_000, false);
          simulation.driver().sleep(ofMillis(300));
          victims.forEach(Runnable::run);
          culprit.run();
          simulation.driver().sleep(ofSeconds(2));
        });

    assertThat(lines).hasSize(11).anyMatch(line -> line.contains("culprit"));
  }

  private static Runnable begin(
      SlowRequestLog log, Environment clock, String start, long examined, boolean isHeld) {
    var scan = ScanRequest.newBuilder();
    scan.getRangeBuilder().setStart(ByteString.copyFromUtf8(start));
    var call =
        new ArrivedCall<>(
            scan.build(),
            new ReadPage(examined),
            null,
            Callers.current(),
            isHeld,
            clock.nanos(),
            new TrackedReply<>());
    return () -> log.ended(call, _ -> "t", clock.nanos());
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
    public @Nullable Refusal refusalIn(Boolean answer) {
      return answer ? null : RequestRefusals.TOO_LATE;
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
