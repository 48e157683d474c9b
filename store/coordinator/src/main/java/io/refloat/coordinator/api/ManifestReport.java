package io.refloat.coordinator.api;

import io.refloat.coordinator.core.Effect;
import io.refloat.coordinator.recovery.HandoverReport;
import io.refloat.coordinator.state.CheckpointRef;
import io.refloat.coordinator.state.ClusterChange;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.IncarnationId;
import io.refloat.procedure.Transaction;
import io.refloat.protocol.StorageLayout;
import io.refloat.protocol.control.ClosingCheckpoint;
import io.refloat.protocol.control.ManifestPlace;
import io.refloat.protocol.control.RecordManifestRequest;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * A server's word that it has split more of its log ahead, which counts once it is recorded.
 *
 * @param earlierFiles those that the new manifest needs beside its own
 */
record ManifestReport(IncarnationId server, CheckpointRef.Place place, Set<Long> earlierFiles) {
  private static final int MAX_LOCATOR_BYTES = 4096;

  static ManifestReport of(RecordManifestRequest request) {
    return new ManifestReport(
        new IncarnationId(request.getIncarnation()),
        placeOf(request.getManifest()),
        new HashSet<>(request.getEarlierFilesList()));
  }

  /** A report for each of its shards. */
  static List<HandoverReport> partsOf(ClosingCheckpoint closing, IncarnationId server) {
    if (!StorageLayout.isClosingCheckpoint(closing.getId())
        || StorageLayout.writerOf(closing.getId()) != server.value()) {
      throw new IllegalArgumentException("that is no id of this server's closing checkpoints");
    }
    var id = new IncarnationId(closing.getId());
    CheckpointRef.Place place = placeOf(closing.getManifest());
    return closing.getPartsList().stream().map(it -> HandoverReport.of(it, id, place)).toList();
  }

  private static CheckpointRef.Place placeOf(ManifestPlace at) {
    if (at.getFile() < 1
        || at.getOffset() < 0
        || at.getBytes() < 0
        || at.getTailEntry() < 0
        || at.getLocator().size() > MAX_LOCATOR_BYTES) {
      throw new IllegalArgumentException("the place of the manifest is out of range");
    }
    return new CheckpointRef.Place(
        at.getFile(), at.getLocator(), at.getOffset(), at.getBytes(), at.getTailEntry());
  }

  /**
   * Records the manifest, unless it or a later one has been. False if the server is dead: its heirs
   * may be reading the files of the manifest that it had then.
   */
  boolean record(Transaction<ClusterState, ClusterChange, Effect> transaction) {
    if (!transaction.state().servers().isLiving(server)) {
      return false;
    }
    Optional<CheckpointRef> last = transaction.state().manifests().of(server);
    if (last.isEmpty() || last.get().place().file() < place.file()) {
      List<Long> kept = last.map(CheckpointRef::files).orElse(List.of());
      if (!new HashSet<>(kept).containsAll(earlierFiles)) {
        throw new IllegalArgumentException("the manifest needs a file that may have been deleted");
      }
      List<Long> dropped = kept.stream().filter(file -> !earlierFiles.contains(file)).toList();
      transaction.change(new ClusterChange.ManifestRecorded(server, place, dropped));
    }
    return true;
  }
}
