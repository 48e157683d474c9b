package io.refloat.coordinator.state;

import io.refloat.storage.Locator;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * All of a shard's data, apart from what its current owner has logged and not flushed.
 *
 * @param bequests in any order
 * @param filesLostThrough the latest epoch of which an operator may have given up flushed edits
 */
public record Contents(List<SortedFile> files, List<Bequest> bequests, Epoch filesLostThrough) {
  public static final Contents EMPTY = new Contents(List.of(), List.of());

  /** However short the tail, an heir must open runs, and meet a backlog with nothing cached. */
  private static final long BYTES_PER_BEQUEST = 1 << 20;

  public Contents {
    files = List.copyOf(files);
    bequests = List.copyOf(bequests);
  }

  /** Of a shard that has lost nothing. */
  public Contents(List<SortedFile> files, List<Bequest> bequests) {
    this(files, bequests, Epoch.NONE);
  }

  /** Roughly the work of opening the shard, as so many bytes of log to replay. */
  public long bytesToReplay() {
    long bytes = 0;
    for (Bequest bequest : bequests) {
      bytes += BYTES_PER_BEQUEST + bequest.bytes();
    }
    return bytes;
  }

  /** The path of every reference, so a path may come more than once. */
  public Stream<String> paths() {
    return Stream.concat(files.stream().map(SortedFile::path), unflushedPaths());
  }

  /** The paths of the references that the next flush makes needless. */
  Stream<String> unflushedPaths() {
    return bequests.stream().map(Bequest::log);
  }

  Contents withFiles(List<SortedFile> others) {
    return new Contents(others, bequests, filesLostThrough);
  }

  Contents withoutBequests() {
    return new Contents(files, List.of(), filesLostThrough);
  }

  /**
   * Less some files, which hold no edit after the epoch {@code latest}, and some servers' bequests.
   */
  Contents without(List<String> paths, List<Incarnation> servers, Epoch latest) {
    return new Contents(
        files.stream().filter(file -> !paths.contains(file.path())).toList(),
        bequests.stream().filter(bequest -> !servers.contains(bequest.server())).toList(),
        paths.isEmpty() ? filesLostThrough : latest);
  }

  /** With some files marked, which hold no edit after the epoch {@code latest}. */
  Contents givingUp(List<String> paths, Epoch latest) {
    return new Contents(
        files.stream().map(it -> paths.contains(it.path()) ? it.asGivenUp() : it).toList(),
        bequests,
        paths.isEmpty() ? filesLostThrough : latest);
  }

  public boolean hasGivenUpFiles() {
    return files.stream().anyMatch(SortedFile::givenUp);
  }

  Contents withLocator(String path, Locator locator) {
    return withFiles(
        files.stream().map(it -> it.path().equals(path) ? it.withLocator(locator) : it).toList());
  }

  Contents with(Bequest latest) {
    return new Contents(
        files, Stream.concat(bequests.stream(), Stream.of(latest)).toList(), filesLostThrough);
  }

  /** What the child of a split inherits. */
  Contents clippedTo(KeyRange child) {
    return new Contents(
        files.stream()
            .flatMap(file -> file.range().clippedTo(child).map(file::withRange).stream())
            .toList(),
        bequests.stream()
            .flatMap(it -> it.range().clippedTo(child).map(it::withRange).stream())
            .toList(),
        filesLostThrough);
  }

  /**
   * What the child of a merge inherits. Two parts of a file or a bequest that meet become one
   * again, so that splitting and merging by turns does not multiply references.
   */
  Contents followedBy(Contents upper) {
    var joined = new ArrayList<>(files);
    upper.files.forEach(file -> join(joined, file));
    var bequeathed = new ArrayList<>(bequests);
    upper.bequests.forEach(bequest -> join(bequeathed, bequest));
    return new Contents(
        joined,
        bequeathed,
        new Epoch(Math.max(filesLostThrough.value(), upper.filesLostThrough.value())));
  }

  private static void join(List<SortedFile> files, SortedFile upper) {
    for (int i = 0; i < files.size(); i++) {
      SortedFile lower = files.get(i);
      if (lower.path().equals(upper.path()) && lower.range().end().equals(upper.range().start())) {
        files.set(i, lower.withRange(new KeyRange(lower.range().start(), upper.range().end())));
        return;
      }
    }
    files.add(upper);
  }

  private static void join(List<Bequest> bequests, Bequest upper) {
    for (int i = 0; i < bequests.size(); i++) {
      Bequest lower = bequests.get(i);
      if (lower.epoch().equals(upper.epoch())
          && lower.range().end().equals(upper.range().start())) {
        bequests.set(i, lower.withRange(new KeyRange(lower.range().start(), upper.range().end())));
        return;
      }
    }
    bequests.add(upper);
  }
}
