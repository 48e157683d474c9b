package io.refloat.cli.drill;

import io.refloat.cli.frame.CommandFailure;
import io.refloat.drill.Drill;
import io.refloat.drill.limp.Limp;
import io.refloat.drill.limp.LimpDrill;
import io.refloat.drill.stage.Shape;
import io.refloat.localcluster.StorageKind;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "limp",
    description = {
      "Make a node slow but leave it alive, measure the brownout, and check every answer.",
      "A case takes about 90 s. It needs Linux and gcc."
    },
    footer = {
      "refloat drill limp --json",
      "refloat drill limp --only slow-server --hold 3m --clients 300"
    })
final class LimpCommand extends MeasuringSubcommand {
  @Option(
      names = "--only",
      split = ",",
      paramLabel = "CASE",
      description = "${COMPLETION-CANDIDATES}. Default: every case.")
  private List<Limp> only = List.of(Limp.values());

  @Mixin private final CaseOptions each = new CaseOptions();

  LimpCommand() {
    super(Shape.TINY);
  }

  @Override
  protected Drill drill() {
    if (storage() == StorageKind.HDFS) {
      throw new CommandFailure("this drill needs the file service; omit --storage");
    }
    return new LimpDrill(only, each.plan(shape(), nodeOptions()));
  }
}
