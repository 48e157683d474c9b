package io.refloat.drill.chaos;

import io.refloat.drill.load.FullDiskSpell;
import io.refloat.drill.load.Load;
import io.refloat.drill.storage.CorruptDisks;
import io.refloat.localcluster.Layout;
import io.refloat.localcluster.Node;
import io.refloat.localcluster.Role;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/**
 * A {@link FullDiskSpell} on real processes. While every disk is full, the catalog's too, all nodes
 * lose power and come back, and then a rack is lost until there is room again.
 */
final class FullCluster implements FullDiskSpell.Disks {
  private static final long DISK_BYTES = 8L << 30;

  /** A file node's reserve is whole, or somebody else has taken the last byte. */
  private static final List<Long> LEFT_FREE = List.of(160L << 20, 0L);

  private final Hardware hardware;
  private final Troubles troubles;
  private final CorruptDisks corrupt;
  private final Dice dice;
  private final Fault lossOfAll;
  private final Fault lossOfARack;

  FullCluster(
      Layout layout, Hardware hardware, Troubles troubles, CorruptDisks corrupt, Dice dice) {
    this.corrupt = corrupt;
    this.hardware = hardware;
    this.troubles = troubles;
    this.dice = dice;
    String rack = dice.anyOf(layout.withRole(Role.SERVER)).rack();
    lossOfAll = loss(Harm.CLUSTER_LOSS, layout.nodes());
    lossOfARack =
        loss(Harm.KILL, layout.nodes().stream().filter(it -> it.rack().equals(rack)).toList());
  }

  @Override
  public void fill() {
    hardware.limitDisks(DISK_BYTES, dice.anyOf(LEFT_FREE));
  }

  @Override
  public void disturb(Load load) throws IOException, InterruptedException {
    troubles.begin(lossOfAll);
    troubles.end(lossOfAll);
    corrupt.bringUp();
    troubles.begin(lossOfARack);
  }

  @Override
  public void free() throws IOException, InterruptedException {
    hardware.limitDisks(0, 0);
    troubles.end(lossOfARack);
  }

  private static Fault loss(Harm harm, List<Node> victims) {
    return new Fault(harm, victims, Duration.ZERO, List.of(), Duration.ZERO);
  }
}
