package io.refloat.coordinator.api;

import io.refloat.coordinator.core.Term;
import io.refloat.coordinator.state.DeadLog;
import io.refloat.coordinator.state.Image;
import io.refloat.coordinator.state.Incarnation;
import io.refloat.coordinator.state.Loss;
import io.refloat.coordinator.state.LossIndex;
import io.refloat.coordinator.state.Manifest;
import io.refloat.coordinator.state.Recovery;
import io.refloat.protocol.StorageLayout;
import io.refloat.protocol.admin.ListLossesReply;
import io.refloat.storage.FencedLog;
import io.refloat.storage.LogReader;
import io.refloat.storage.LostData;
import io.refloat.storage.LostData.Entries;
import io.refloat.storage.StorageException;
import io.refloat.storage.StoragePath;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Finds what shards need and shared storage has lost. Its methods block, and fail with a {@link
 * StorageException}; they ask of the core's thread only an image or two.
 */
record LossSurvey(Term term) {
  private static final int PAGE = 4096;

  /** The losses from which some shard of the image suffers. */
  record Findings(Image image, List<Loss> losses) {}

  /** Only what storage knows to be lost, which takes one call if that is nothing. */
  ListLossesReply glance() {
    Map<String, List<Entries>> lost = unreadable();
    return lost.isEmpty()
        ? ListLossesReply.getDefaultInstance()
        : LossReport.of(findingsIn(image(), lost, _ -> false));
  }

  /**
   * Also takes those that {@link #unlisted} gave for lost, and looks at the end of each dead log.
   */
  Findings survey(Set<String> unlisted) {
    Map<String, List<Entries>> lost = unreadable();
    unlisted.forEach(path -> lost.put(path, List.of(Entries.ALL)));
    // A file is rightly deleted meanwhile, but only once the state no longer names it.
    return findingsIn(image(), lost, this::lacksLastSpan);
  }

  /** Those of the paths that are lost. */
  List<Loss> among(Set<String> paths) {
    Set<String> unlisted = neededBy(image());
    unlisted.retainAll(paths);
    unlisted.removeAll(unreadable().keySet());
    unlisted.removeIf(path -> term.storage().list(path, "", 1).contains(new StoragePath(path)));
    return survey(unlisted).losses().stream()
        .filter(loss -> paths.contains(loss.path()))
        .map(this::narrowed)
        .toList();
  }

  /** A live disk may still have the first entries of a log's lost part. */
  private Loss narrowed(Loss loss) {
    if (loss.kind() != Loss.Kind.LOG || loss.fromEntry() == Loss.UNKNOWN_ENTRY) {
      return loss;
    }
    FencedLog left = term.storage().salvageLog(new StoragePath(loss.path()));
    return new Loss(
        loss.kind(), loss.path(), loss.server(), left.firstMissingFrom(loss.fromEntry()));
  }

  /** What the image refers to, and storage does not list. */
  Set<String> unlisted(Image image) {
    Set<String> paths = neededBy(image);
    for (String folder : StorageLayout.FOLDERS) {
      List<StoragePath> page = term.storage().list(folder, "", PAGE);
      while (!page.isEmpty()) {
        page.forEach(path -> paths.remove(path.name()));
        page = term.storage().list(folder, page.getLast().name(), PAGE);
      }
    }
    return paths;
  }

  Image image() {
    return term.engine().transact(view -> view.state().image()).join();
  }

  /** Nobody reads a dead log that has no tail, as one that was given up has not. */
  static Set<String> neededBy(Image image) {
    Set<String> needed = image.namedFiles();
    image.deadLogs().stream()
        .filter(log -> log.tail().isEmpty())
        .forEach(log -> needed.remove(log.path()));
    unfenced(image).forEach(server -> needed.add(StorageLayout.serverLog(server.value())));
    return needed;
  }

  /** A server is given shards only once it has a log. */
  static List<Incarnation> unfenced(Image image) {
    return image.recoveries().stream()
        .filter(recovery -> recovery.needsLog() && !recovery.orphans().isEmpty())
        .map(Recovery::incarnation)
        .toList();
  }

  private Map<String, List<Entries>> unreadable() {
    var lost = new LinkedHashMap<String, List<Entries>>();
    List<LostData> page = term.storage().listLost("", PAGE);
    while (!page.isEmpty()) {
      page.forEach(data -> lost.put(data.path().name(), data.entries()));
      page = term.storage().listLost(page.getLast().path().name(), PAGE);
    }
    return lost;
  }

  private static Findings findingsIn(
      Image image, Map<String, List<Entries>> lost, Predicate<DeadLog> lacksLastSpan) {
    var losses = new ArrayList<Loss>();
    for (Incarnation server : unfenced(image)) {
      String path = StorageLayout.serverLog(server.value());
      if (lost.getOrDefault(path, List.of()).contains(Entries.ALL)) {
        losses.add(new Loss(Loss.Kind.LOG, path, server, Loss.UNKNOWN_ENTRY));
      }
    }
    for (DeadLog log : image.deadLogs()) {
      firstLostEntry(log, lost.getOrDefault(log.path(), List.of()), lacksLastSpan)
          .ifPresent(entry -> losses.add(new Loss(Loss.Kind.LOG, log.path(), log.server(), entry)));
    }
    for (Manifest manifest : image.manifests()) {
      manifest
          .paths()
          .filter(lost::containsKey)
          .forEach(path -> losses.add(new Loss(Loss.Kind.RUNS, path, manifest.server(), 0)));
    }
    lost.keySet().stream()
        .filter(path -> path.startsWith(StorageLayout.SORTED_FILES))
        .sorted()
        .forEach(path -> losses.add(new Loss(Loss.Kind.SORTED_FILE, path, Incarnation.NONE, 0)));
    var index = new LossIndex(losses);
    Set<Loss> felt =
        image.shards().stream()
            .flatMap(shard -> index.hitsOn(shard).stream())
            .map(LossIndex.Hit::loss)
            .collect(Collectors.toSet());
    return new Findings(image, losses.stream().filter(felt::contains).toList());
  }

  /** What is lost before the tail is of no account, since runs or files have it. */
  private static OptionalLong firstLostEntry(
      DeadLog log, List<Entries> lost, Predicate<DeadLog> lacksLastSpan) {
    if (log.tail().isEmpty()) {
      return OptionalLong.empty();
    }
    long first = log.tail().getFirst().first();
    OptionalLong found =
        lost.stream()
            .filter(
                entries -> entries.end() > first && entries.first() < log.tail().getLast().end())
            .mapToLong(entries -> Math.max(entries.first(), first))
            .min();
    return found.isEmpty() && lacksLastSpan.test(log)
        ? OptionalLong.of(log.tail().getLast().first())
        : found;
  }

  /** A recovery adds such a span if the log ends before what its server had acknowledged. */
  private boolean lacksLastSpan(DeadLog log) {
    long entry = log.tail().getLast().first();
    try (LogReader reader = term.storage().readLog(new StoragePath(log.path()), entry)) {
      return reader.next(Duration.ZERO) instanceof LogReader.End;
    } catch (StorageException e) {
      return false; // it has been deleted meanwhile, or its nodes are still waited for
    }
  }
}
