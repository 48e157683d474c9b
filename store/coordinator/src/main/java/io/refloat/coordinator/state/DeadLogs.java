package io.refloat.coordinator.state;

import static java.util.Objects.requireNonNull;

import io.refloat.procedure.Waker;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.UnaryOperator;

/** The logs of dead servers, and the edits that closed shards have handed over, while needed. */
final class DeadLogs {
  private final Map<IncarnationId, FencedWalState> byServer = new TreeMap<>();
  private final FileRefCounts files;
  private final CheckpointRefs manifests;
  private final Waker touched;
  private long handoverBytes;

  DeadLogs(FileRefCounts files, CheckpointRefs manifests, Waker touched) {
    this.files = files;
    this.manifests = manifests;
    this.touched = touched;
  }

  Optional<FencedWalState> of(IncarnationId server) {
    return Optional.ofNullable(byServer.get(server));
  }

  List<FencedWalState> all() {
    return List.copyOf(byServer.values());
  }

  long handoverBytes() {
    return handoverBytes;
  }

  boolean isHandedOver(UnflushedWalRef edits) {
    return of(edits.server()).filter(FencedWalState::isHandover).isPresent();
  }

  boolean anyHasHoles() {
    return byServer.values().stream().anyMatch(FencedWalState::hasHoles);
  }

  /** One whose references have been counted already, as in an image. */
  void add(FencedWalState log) {
    byServer.put(log.server(), log);
    handoverBytes += log.isHandover() ? log.tailBytes() : 0;
  }

  /** Keeps a log until this many bequests, and all that come of them, have been let go. */
  void keep(FencedWalState log, int bequests) {
    add(log);
    files.add(log.path(), bequests);
    if (bequests == 0) {
      files.condemn(log.path());
      forget(log.server());
    }
  }

  void change(IncarnationId server, UnaryOperator<FencedWalState> change) {
    byServer.computeIfPresent(server, (_, log) -> change.apply(log));
    touched.wake(server);
  }

  /** Forgets each log to which {@code released} held the last reference. */
  void forgetUnneededOf(ShardContents released) {
    for (UnflushedWalRef bequest : released.bequests()) {
      if (byServer.containsKey(bequest.server()) && files.garbage().contains(bequest.log())) {
        forget(bequest.server());
      }
    }
  }

  private void forget(IncarnationId server) {
    FencedWalState log = requireNonNull(byServer.remove(server));
    if (log.isHandover()) {
      handoverBytes -= log.tailBytes();
      files.deleted(log.path());
    }
    if (!log.isInline()) {
      manifests.release(server);
      touched.wake(server);
    }
  }
}
