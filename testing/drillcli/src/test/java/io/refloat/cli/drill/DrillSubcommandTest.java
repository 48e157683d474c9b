package io.refloat.cli.drill;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.grpc.Status;
import io.refloat.cli.ChildJvm;
import io.refloat.cli.Invocation;
import io.refloat.cli.frame.Commands;
import io.refloat.cli.frame.Logging;
import io.refloat.cli.frame.Output;
import io.refloat.drill.Drill;
import io.refloat.drill.stage.Stage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine.Command;

class DrillSubcommandTest {
  private static final Drill.Findings FINDINGS = new Drill.Findings(3, new Figures(1.5));

  @Test
  void aViolationFailsTheCommandAndTheFiguresAreStillPrinted() throws IOException {
    Invocation drill =
        run(
            run -> {
              run.violations().add("a write was lost");
              return FINDINGS;
            });

    assertThat(drill.exitCode()).isEqualTo(1);
    assertThat(drill.err()).contains("failed with seed 7: a write was lost");
    var result = (ObjectNode) drill.json();
    assertThat(result.remove("own_clock").has("steady")).isTrue();
    assertThat(result)
        .hasToString(
            """
            {"ok":false,"seed":7,"violations":["a write was lost"],\
            "acknowledged_writes":3,"fence_p99_ms":1.5,"evidence":[]}\
            """);
  }

  @Test
  void aDrillThatCannotFinishHasFailed() throws IOException {
    JsonNode result =
        run(_ -> {
              throw new IOException("no room");
            })
            .json();

    assertThat(result.get("ok").asBoolean()).isFalse();
    assertThat(result.get("violations").get(0).asText()).contains("no room");
  }

  @Test
  void aDrillThatThrowsAnErrorStillGivesAVerdict() throws IOException {
    Drill drill =
        _ -> {
          throw new AssertionError("a planted bug");
        };

    assertThat(run(drill).json().get("violations").get(0).asText()).contains("a planted bug");
  }

  @Test
  void aDrillWhoseOwnConnectionBreaksAsksAgain() throws IOException {
    var looks = new AtomicInteger();
    var broken = Status.UNAVAILABLE.withDescription("Keepalive failed").asRuntimeException();
    Drill drill =
        _ -> {
          Stage.await(
              "the woken server answers",
              () ->
                  looks.incrementAndGet() > 2
                      || CompletableFuture.<Boolean>failedFuture(broken).join());
          return FINDINGS;
        };

    assertThat(run(drill).json().get("ok").asBoolean()).isTrue();
  }

  @Test
  void aDrillThatLosesAThreadHasFailed() {
    Invocation drill =
        run(
            _ -> {
              Runnable checker =
                  () -> {
                    throw new IllegalStateException("a planted bug");
                  };
              Thread.startVirtualThread(checker).join();
              return FINDINGS;
            });

    assertThat(drill.exitCode()).isEqualTo(1);
    assertThat(drill.err()).contains("a planted bug");
  }

  @Test
  void aDrillThatIsStoppedUnwindsAndGivesNoVerdict(@TempDir Path folder) throws Exception {
    Path log = folder.resolve("log");
    Process drill = ChildJvm.start(log, Endless.class, "--json");
    try {
      await().atMost(Duration.ofMinutes(1)).until(() -> Files.readString(log).contains("begun"));
    } finally {
      drill.destroy();
    }

    assertThat(drill.waitFor()).isNotZero();
    assertThat(log)
        .content()
        .contains("the drill was stopped", "faults undone")
        .doesNotContain("\"ok\"", "has vanished");
  }

  private static Invocation run(Drill drill) {
    return Invocation.of(new StandIn(drill), "--seed", "7", "--json");
  }

  private record Figures(double fenceP99Ms) {}

  static final class Endless {
    public static void main(String[] arguments) {
      Logging.forCommand();
      Drill drill =
          run -> {
            try {
              System.out.println("begun");
              Thread.sleep(Duration.ofMinutes(2));
              return FINDINGS;
            } finally {
              run.violations().add("a node has vanished");
              System.out.println("faults undone");
            }
          };
      System.exit(
          new Commands(new StandIn(drill), List.of(), Output.standard()).execute(arguments));
    }
  }

  @Command(name = "stand-in")
  private static final class StandIn extends DrillSubcommand {
    private final Drill drill;

    StandIn(Drill drill) {
      this.drill = drill;
    }

    @Override
    protected Drill drill() {
      return drill;
    }
  }
}
