package io.refloat.drill.failover;

import io.refloat.drill.chaos.Fault;
import io.refloat.drill.chaos.Fault.Loss;
import io.refloat.drill.chaos.Hardware;
import io.refloat.drill.chaos.Harm;
import io.refloat.localcluster.Node;
import io.refloat.localcluster.Role;
import java.time.Duration;
import java.util.List;
import java.util.Locale;

/** The columns of the table: faults of the chaos drill, each at one fixed strength. */
public enum FaultKind {
  KILL(Harm.KILL),
  PAUSE(Harm.PAUSE),
  /** From every other node, and from the clients. */
  CUT_OFF(Harm.PARTITION),
  /** What other nodes send to the victims is lost. Clients still reach them. */
  CUT_INBOUND(Harm.ONE_WAY_PARTITION),
  /** What the victims send to other nodes is lost. */
  CUT_OUTBOUND(Harm.ONE_WAY_PARTITION),
  LOSSY_LINK(Harm.LOSSY_LINKS),
  /** The victims run for a tenth of the time. */
  SLOW_PROCESSOR(Harm.PAUSE),
  SLOW_DISK(Harm.SLOW_DISK),
  STALLED_DISK(Harm.SLOW_DISK),
  FULL_DISK(Harm.FULL_DISK),
  CUT_FROM_CLIENTS(Harm.PARTIAL_PARTITION),
  CUT_FROM_SERVERS(Harm.PARTIAL_PARTITION),
  CUT_FROM_COORDINATORS(Harm.PARTIAL_PARTITION),
  CUT_FROM_CATALOG(Harm.PARTIAL_PARTITION),
  CUT_FROM_FILE_NODES(Harm.PARTIAL_PARTITION),
  /** The same, while the others restart, so that they must fetch a dead log's end from it. */
  CUT_FROM_RESTARTED_FILE_NODES(Harm.PARTIAL_PARTITION),
  /** A firewall refuses the victims' calls to that role, whose own calls still get through. */
  REJECTED_BY_SERVERS(Harm.REJECTED_CALLS),
  REJECTED_BY_COORDINATORS(Harm.REJECTED_CALLS),
  REJECTED_BY_CATALOG(Harm.REJECTED_CALLS),
  REJECTED_BY_FILE_NODES(Harm.REJECTED_CALLS);

  public static final int LOSS_PERCENT = 10;

  /** Of a slow processor. No stop is long enough to pass for a death. */
  static final Duration STOPPED = Duration.ofMillis(450);

  static final Duration RUNNING = Duration.ofMillis(50);

  /** Too little to pass for a failed disk, which is the harder case. */
  private static final Duration SLOW_BY = Duration.ofMillis(300);

  private static final Duration FOR_EVER = Duration.ofDays(1);

  final Harm harm;

  FaultKind(Harm harm) {
    this.harm = harm;
  }

  /** Whether the victims can do nothing at all for the rest of the cluster. */
  boolean isTotal() {
    return harm == Harm.PARTITION
        || harm == Harm.ONE_WAY_PARTITION
        || this == KILL
        || this == PAUSE;
  }

  boolean isOfDisks() {
    return harm == Harm.SLOW_DISK || harm == Harm.FULL_DISK;
  }

  Fault on(List<Node> victims, Topology cluster) {
    Duration delay = this == SLOW_DISK ? SLOW_BY : this == STALLED_DISK ? FOR_EVER : Duration.ZERO;
    return new Fault(harm, victims, FOR_EVER, losses(victims, cluster.except(victims)), delay);
  }

  String label() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  private List<Loss> losses(List<Node> victims, List<Node> others) {

    return switch (this) {
      case KILL, PAUSE, SLOW_PROCESSOR, SLOW_DISK, STALLED_DISK, FULL_DISK -> List.of();
      case CUT_OFF -> Loss.around(victims, others, 100);
      case CUT_INBOUND -> List.of(new Loss(others, victims, 100));
      case CUT_OUTBOUND -> List.of(new Loss(victims, others, 100));
      case LOSSY_LINK -> Loss.around(victims, others, LOSS_PERCENT);
      case CUT_FROM_CLIENTS -> Loss.bothWays(victims, List.of(Hardware.CLIENTS), 100);
      case CUT_FROM_SERVERS -> cut(victims, others, Role.SERVER);
      case CUT_FROM_COORDINATORS -> cut(victims, others, Role.COORDINATOR);
      case CUT_FROM_CATALOG -> cut(victims, others, Role.CATALOG);
      case CUT_FROM_FILE_NODES, CUT_FROM_RESTARTED_FILE_NODES ->
          cut(victims, others, Role.FILE_NODE);
      case REJECTED_BY_SERVERS -> calls(victims, others, Role.SERVER);
      case REJECTED_BY_COORDINATORS -> calls(victims, others, Role.COORDINATOR);
      case REJECTED_BY_CATALOG -> calls(victims, others, Role.CATALOG);
      case REJECTED_BY_FILE_NODES -> calls(victims, others, Role.FILE_NODE);
    };
  }

  private static List<Loss> cut(List<Node> victims, List<Node> others, Role role) {
    return Loss.bothWays(
        victims, others.stream().filter(node -> node.role() == role).toList(), 100);
  }

  private static List<Loss> calls(List<Node> victims, List<Node> others, Role role) {
    return cut(victims, others, role).subList(0, 1);
  }
}
