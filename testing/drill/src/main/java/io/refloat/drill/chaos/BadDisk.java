package io.refloat.drill.chaos;

import io.refloat.localcluster.LocalCluster;
import io.refloat.localcluster.Node;
import io.refloat.localcluster.NodeDisk;
import java.io.IOException;
import java.util.List;

/** The state in which a disk comes back from a loss of power. */
public enum BadDisk {
  NONE,
  /** As it was a little earlier. */
  OLD,
  /** With only the first halves of its files. */
  CUT,
  EMPTY;

  /** Called while the node still runs. */
  void prepare(LocalCluster cluster, Node victim) throws IOException, InterruptedException {
    if (this == OLD) {
      cluster.pause(List.of(victim));
      cluster.disk(victim).save();
      cluster.resume(List.of(victim));
    }
  }

  void inflict(NodeDisk disk) throws IOException {
    switch (this) {
      case NONE -> {}
      case OLD -> disk.rollBack();
      case CUT -> disk.cutInHalf();
      case EMPTY -> disk.wipe();
    }
  }
}
