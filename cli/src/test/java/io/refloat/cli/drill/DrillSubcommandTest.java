package io.refloat.cli.drill;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.refloat.cli.Invocation;
import io.refloat.drill.Drill;
import java.io.IOException;
import org.junit.jupiter.api.Test;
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
    assertThat(drill.json())
        .hasToString(
            """
            {"ok":false,"seed":7,"violations":["a write was lost"],\
            "acknowledged_writes":3,"fence_p99_ms":1.5}\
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

  private static Invocation run(Drill drill) {
    return Invocation.of(new StandIn(drill), "--seed", "7", "--json");
  }

  private record Figures(double fenceP99Ms) {}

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
