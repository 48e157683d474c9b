package io.refloat.fileservice.client;

import io.refloat.protocol.files.EntryReply;
import io.refloat.protocol.files.ListLostReply;
import io.refloat.protocol.files.Segment;
import io.refloat.storage.LossConsent;
import io.refloat.storage.LostData;
import io.refloat.storage.StoragePath;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/** What the catalog lists as lost, and an operator's consent to go on without it. */
final class ListedLosses {
  private static final int LOST_PAGE = 4096;

  /** A page in which to look for one lost name, which thousands of salvages may each do. */
  private static final int NEIGHBOURS = 32;

  private final NodeDirectory nodes;
  private final NamespaceClient names;
  private final Sealer sealer;

  ListedLosses(NodeDirectory nodes, NamespaceClient names, Sealer sealer) {
    this.nodes = nodes;
    this.names = names;
    this.sealer = sealer;
  }

  List<Segment> of(StoragePath path) {
    String name = path.name();
    String after = name.substring(0, name.length() - 1);
    while (after.compareTo(name) < 0) {
      List<ListLostReply.Name> page = names.listLost(after, NEIGHBOURS);
      for (ListLostReply.Name lost : page) {
        if (lost.getPath().equals(name)) {
          return lost.getSegmentsList();
        }
      }
      after = page.size() < NEIGHBOURS ? name : page.getLast().getPath();
    }
    return List.of();
  }

  List<LostData> list(String after, int limit) {
    return names.listLost(after, limit).stream()
        .map(
            name ->
                new LostData(
                    new StoragePath(name.getPath()),
                    name.getSegmentsList().stream().map(ListedLosses::entriesOf).toList(),
                    name.getCutOffList().stream()
                        .map(it -> new LostData.Entries(it.getFirst(), it.getEnd()))
                        .toList()))
        .toList();
  }

  private static LostData.Entries entriesOf(Segment segment) {
    return segment.hasSealed()
        ? new LostData.Entries(segment.getSealed().getFirst(), segment.getSealed().getEnd())
        : LostData.Entries.ALL;
  }

  Optional<String> whyWriterMayGoOn(StoragePath log) {
    return of(log).stream()
        .filter(it -> !it.hasSealed())
        .flatMap(it -> sealer.whyWriterMayGoOn(it).stream())
        .findFirst();
  }

  void accept(Set<StoragePath> paths, LossConsent consent) {
    var lost = new TreeMap<String, List<Segment>>();
    lostAmong(paths).forEach(it -> lost.put(it.getPath(), it.getSegmentsList()));
    // The list is in the leader's memory, and a restart since the order may have emptied it.
    paths.stream()
        .map(StoragePath::name)
        .sorted()
        .forEach(it -> lost.computeIfAbsent(it, this::segmentsOf));
    List<Segment> segments = lost.values().stream().flatMap(List::stream).toList();
    new GivenUpNodes(names).record(segments, consent.silentNodes(), nodes);
    new GivenUpSegments(names).record(lost, () -> nodes.newId().random());
    if (consent.writersAreOff()) {
      segments.stream()
          .filter(it -> !it.hasSealed())
          .forEach(new LeaseExpiry(nodes, names)::recordStopped);
    }
  }

  private List<Segment> segmentsOf(String path) {
    EntryReply entry = names.lookUp(new StoragePath(path));
    return entry.hasFile() ? List.of(entry.getFile()) : entry.getLog().getSegmentsList();
  }

  void acceptCutOff(Set<StoragePath> paths) {
    lostAmong(paths).stream()
        .filter(it -> it.getCutOffCount() > 0)
        .forEach(it -> names.acceptCutOff(it.getPath()));
  }

  private List<ListLostReply.Name> lostAmong(Set<StoragePath> paths) {
    var lost = new ArrayList<ListLostReply.Name>();
    List<ListLostReply.Name> page = names.listLost("", LOST_PAGE);
    while (!page.isEmpty()) {
      page.stream().filter(it -> paths.contains(new StoragePath(it.getPath()))).forEach(lost::add);
      page = names.listLost(page.getLast().getPath(), LOST_PAGE);
    }
    return lost;
  }
}
