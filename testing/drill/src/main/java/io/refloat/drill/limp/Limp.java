package io.refloat.drill.limp;

import io.refloat.localcluster.Role;
import java.util.Locale;

/** The cases of the drill. Each falls on one node. */
public enum Limp {
  SLOW_SERVER(Ailment.SLOW, Role.SERVER),
  SLOW_FILE_NODE(Ailment.SLOW, Role.FILE_NODE),
  STUTTERING_SERVER(Ailment.STUTTER, Role.SERVER),
  STUTTERING_FILE_NODE(Ailment.STUTTER, Role.FILE_NODE),
  LOSSY_SERVER(Ailment.LOSSY_LINK, Role.SERVER),
  LOSSY_FILE_NODE(Ailment.LOSSY_LINK, Role.FILE_NODE);

  /** What is wrong with the node. */
  enum Ailment {
    /** It runs for 10 ms in each 100, which is the period of a container's quota. */
    SLOW,
    /** It stands still for 250 ms in each second, as in long collections. */
    STUTTER,
    /** It loses a tenth of its packets, each way. */
    LOSSY_LINK
  }

  final Ailment ailment;
  final Role role;

  Limp(Ailment ailment, Role role) {
    this.ailment = ailment;
    this.role = role;
  }

  /** As it is written on a command line. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
