package io.refloat.cli.frame;

import io.refloat.localcluster.DeployedMachine;
import io.refloat.localcluster.LocalCluster;
import java.nio.file.Path;
import java.util.Map;

/** What a command that stops nodes does with a folder that is not of its own kind. */
public final class Strays {
  private Strays() {}

  /** Kills the nodes that have outlived their folder's settings, and says how many there were. */
  public static void kill(Path folder, String absence, Output output) throws InterruptedException {
    if (LocalCluster.exists(folder)) {
      throw new CommandFailure(folder + " holds a local cluster; use 'refloat cluster down'");
    }
    if (DeployedMachine.open(folder).isPresent()) {
      throw new CommandFailure(folder + " holds a machine's nodes; use 'refloat machine down'");
    }
    int killed = LocalCluster.killStrays(folder);
    output.note(absence);
    output.result(
        Map.of("ok", true, "killed", killed),
        () ->
            killed == 0
                ? "Nothing was stopped."
                : "Killed " + killed + " node(s) that had been started from there.");
  }
}
