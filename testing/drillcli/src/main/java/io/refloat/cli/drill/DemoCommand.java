package io.refloat.cli.drill;

import io.refloat.drill.Drill;
import io.refloat.drill.Verdict;
import io.refloat.drill.rackloss.RackLossDrill;
import io.refloat.drill.rackloss.RackLossDrill.Event;
import io.refloat.drill.rackloss.RackLossFigures;
import io.refloat.drill.rackloss.RackLossPlan;
import io.refloat.drill.rackloss.RackLossPlan.CoordinatorFate;
import io.refloat.drill.rackloss.RackLossResult;
import io.refloat.drill.stage.Shape;
import io.refloat.drill.stage.Units;
import io.refloat.localcluster.CoordinatorView;
import io.refloat.localcluster.Node;
import io.refloat.protocol.Address;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Command;

/** {@code refloat demo}: the rack-loss drill at its smallest, told as a story. */
@Command(
    name = "demo",
    description = {
      "See the main job on a throwaway cluster, in under a minute.",
      "A rack goes silent under traffic, the coordinator is killed while it recovers, the shards"
          + " come back, and every acknowledged write is checked."
    },
    footer = "refloat demo")
public final class DemoCommand extends DrillSubcommand {
  private static final int BAR_COLUMNS = 40;

  private int shown = -1;

  @Override
  protected Drill drill() {
    output().note("Starting a cluster of " + Shape.TINY.cluster() + ", and writing to it.");
    return new RackLossDrill(
        RackLossPlan.of(Shape.TINY, CoordinatorFate.KILLED_IN_MID_RECOVERY),
        Optional.empty(),
        this::tell);
  }

  private void tell(Event event) {
    switch (event) {
      case Event.ClusterUp(List<Address> coordinators) ->
          output().note("Watch it in the console: " + CoordinatorView.consoles(coordinators));
      case Event.RackLost(String rack, List<Node> nodes, int orphans) ->
          output().note("%s goes silent, with %s and %d shards.".formatted(rack, nodes, orphans));
      case Event.CoordinatorKilled(Node node, int offline) ->
          output()
              .note(
                  "The recovery has begun. Killing %s, the active one, with %d shards offline."
                      .formatted(node, offline));
      case Event.Recovered _, Event.Observed _, Event.Measured _ -> {}
      case Event.ShardsBack(int back, int orphans, Duration sinceFault) -> {
        if (back != shown) {
          shown = back;
          int full = BAR_COLUMNS * back / orphans;
          String bar = "#".repeat(full) + ".".repeat(BAR_COLUMNS - full);
          output()
              .note(
                  "  %5.2f s  %s  %d of %d back"
                      .formatted(Units.seconds(sinceFault), bar, back, orphans));
        }
      }
    }
  }

  @Override
  protected String text(Verdict verdict) {
    if (!verdict.ok()) {
      return super.text(verdict);
    }
    Drill.Findings findings = verdict.findings().orElseThrow();
    RackLossFigures figures = ((RackLossResult) findings.figures()).first();
    return """
    Blackout: %.2f s from the fault, %.2f s from its detection.
    %,d edits were replayed. Requests for other shards took %.0f ms at p99 meanwhile.
    All %,d acknowledged writes were checked: none was lost or applied twice.\
    """
        .formatted(
            figures.blackoutFromFaultS(),
            figures.blackoutFromDetectionS(),
            figures.unflushedEdits(),
            figures.bystanderP99Ms(),
            findings.acknowledgedWrites());
  }
}
