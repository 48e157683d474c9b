package io.refloat.shard.compaction;

import io.refloat.shard.cells.Sequence;
import io.refloat.shard.file.SortedFile;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** How much of its rows' history a rewrite sees, which decides what it can know to be dead. */
public enum CompactionScope {
  /**
   * Edits in between lie elsewhere. One of them may delete a version and spare a later put with a
   * lower timestamp, so versions cannot be counted.
   */
  SCATTERED,
  /** An unbroken stretch. Earlier edits lie elsewhere, so tombstones are still needed. */
  UNBROKEN,
  /** Everything from the first edit on, so tombstones have done their work. */
  FROM_THE_START;

  /** The reach of some of a shard's files. Unflushed edits of a row are later than all of those. */
  public static CompactionScope of(List<SortedFile> inputs, List<SortedFile> files) {
    Sequence newest = inputs.stream().map(SortedFile::newest).reduce(Sequence.FIRST, Sequence::max);
    Predicate<SortedFile> isLater = file -> newest.isBefore(file.oldest());
    if (others(inputs, files).allMatch(isLater)) {
      return FROM_THE_START;
    }
    return notEarlier(inputs, files).stream().allMatch(isLater) ? UNBROKEN : SCATTERED;
  }

  /** The other files, but for those that end before the inputs begin. */
  public static List<SortedFile> notEarlier(List<SortedFile> inputs, List<SortedFile> files) {
    Sequence oldest = inputs.stream().map(SortedFile::oldest).reduce(Sequence.LAST, Sequence::min);
    return others(inputs, files).filter(file -> !file.newest().isBefore(oldest)).toList();
  }

  private static Stream<SortedFile> others(List<SortedFile> inputs, List<SortedFile> files) {
    Set<SortedFile> taken = Set.copyOf(inputs);
    return files.stream().filter(file -> !taken.contains(file));
  }
}
