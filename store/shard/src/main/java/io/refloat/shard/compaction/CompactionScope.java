package io.refloat.shard.compaction;

import io.refloat.shard.cells.Sequence;
import io.refloat.shard.file.SortedFile;
import java.util.List;
import java.util.Set;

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
    Sequence oldest = inputs.stream().map(SortedFile::oldest).reduce(Sequence.LAST, Sequence::min);
    Sequence newest = inputs.stream().map(SortedFile::newest).reduce(Sequence.FIRST, Sequence::max);
    Set<SortedFile> taken = Set.copyOf(inputs);
    List<SortedFile> notLater =
        files.stream()
            .filter(file -> !taken.contains(file) && !newest.isBefore(file.oldest()))
            .toList();
    if (notLater.isEmpty()) {
      return FROM_THE_START;
    }
    boolean allEarlier = notLater.stream().allMatch(file -> file.newest().isBefore(oldest));
    return allEarlier ? UNBROKEN : SCATTERED;
  }
}
