package io.refloat.fileservice.catalog;

import io.grpc.StatusRuntimeException;
import io.refloat.environment.Metrics;
import io.refloat.fileservice.catalog.client.NodeStates;
import io.refloat.fileservice.catalog.raft.RaftMember;
import io.refloat.fileservice.catalog.state.CatalogState;
import io.refloat.fileservice.catalog.state.CatalogWire;
import io.refloat.fileservice.repair.Repair;
import java.util.List;
import java.util.function.DoubleSupplier;

/** What a member of the catalog shows of itself, and what its leader shows of the file service. */
final class CatalogMetrics {
  private CatalogMetrics() {}

  static void register(Metrics metrics, RaftMember member, CatalogService service) {
    metrics.readiness(() -> onceJoined(() -> member.leader().isPresent() ? 1 : 0) == 1);
    metrics.gauge(
        "refloat_catalog_leader",
        "1 if this member leads the catalog.",
        () -> service.isLeading() ? 1 : 0);
    metrics.gauge(
        "refloat_catalog_members",
        "The members of the catalog, live or not.",
        () -> onceJoined(() -> member.roster().members().size()));
    metrics.gauge(
        "refloat_catalog_term",
        "The Raft term, which rises with each election.",
        () -> onceJoined(() -> (double) member.term()));
  }

  /** The caller removes these when its term ends. */
  static List<Metrics.Gauge> ofLeader(Metrics metrics, CatalogState state, Repair repair) {
    return List.of(
        metrics.gauge("refloat_catalog_names", "Files and logs.", () -> state.namespace().size()),
        fileNodes(metrics, state, "live"),
        fileNodes(metrics, state, "dead"),
        fileNodes(metrics, state, "retiring"),
        metrics.gauge(
            "refloat_balance_planned_bytes",
            "What is waiting to be moved, to even out the disks or to keep to copysets.",
            () -> (double) repair.bytesToMove()),
        metrics.gauge(
            "refloat_under_replicated_segments",
            "Files and sealed segments of logs with fewer than three good, live copies.",
            () -> (double) repair.missing().segments()),
        metrics.gauge(
            "refloat_single_copy_segments",
            "Those of them that have just one, which are repaired first.",
            () -> (double) repair.missing().singleCopy()),
        metrics.gauge(
            "refloat_unreadable_segments",
            "Those of them that have none.",
            () -> (double) repair.missing().unreadable()),
        metrics.gauge(
            "refloat_lost_segments",
            "Files and segments of logs that cannot be read, and whose nodes are no longer waited for.",
            repair::lostSegments),
        metrics.gauge(
            "refloat_repair_missing_copies",
            "The copies that repair has yet to make, or is waiting for.",
            () -> (double) repair.missing().copies()),
        metrics.gauge(
            "refloat_repair_missing_bytes",
            "The size of those copies.",
            () -> (double) repair.missing().bytes()));
  }

  private static Metrics.Gauge fileNodes(Metrics metrics, CatalogState state, String label) {
    return metrics.gauge(
        "refloat_file_nodes",
        "File nodes, by state. Those that have retired are left out.",
        () ->
            (double)
                state.nodes().all().stream()
                    .filter(it -> NodeStates.of(CatalogWire.of(it)).startsWith(label))
                    .count(),
        "state",
        label);
  }

  private static double onceJoined(DoubleSupplier value) {
    try {
      return value.getAsDouble();
    } catch (StatusRuntimeException e) {
      return Double.NaN;
    }
  }
}
