package io.refloat.coordinator.state;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;

/**
 * The sorted files of one table in figures, kept up as they change so that asking costs nothing.
 */
public final class FileTotals {
  /** For each file to which the table has several references, how many more than one. */
  private final Multiset<String> repeats = HashMultiset.create();

  /** While the table is given files that others have too, those of which more may come. */
  private Set<String> adopted = new HashSet<>();

  private long bytes;
  private long references;

  /** How many shards have as many files as the index. */
  private int[] shardsByFiles = new int[0];

  /** A file that several shards share counts once. */
  public long bytes() {
    return bytes;
  }

  /** A file that several shards share counts for each. */
  public long references() {
    return references;
  }

  /** How many references the table has to a file, given that it has any. */
  public int referencesTo(String path) {
    return 1 + repeats.count(path);
  }

  /** A file's size, divided evenly among the table's references to it. */
  long shareOf(SortedFileRef file) {
    return file.bytes() / referencesTo(file.path());
  }

  public int mostOfOneShard() {
    int most = Math.max(shardsByFiles.length - 1, 0);
    while (most > 0 && shardsByFiles[most] == 0) {
      most--;
    }
    return most;
  }

  /** The table's first reference to a file. */
  void add(SortedFileRef file) {
    bytes += file.bytes();
  }

  /** A further one. */
  void share(SortedFileRef file) {
    repeats.add(file.path());
  }

  /**
   * A reference that may or may not be the table's first to that file.
   *
   * @param mayRepeat false if no other that is adopted can name it
   */
  void adopt(SortedFileRef file, boolean mayRepeat) {
    if (!mayRepeat || adopted.add(file.path())) {
      add(file);
    } else {
      share(file);
    }
  }

  void endAdoption() {
    adopted = new HashSet<>();
  }

  void release(SortedFileRef file) {
    if (repeats.isEmpty() || !repeats.remove(file.path())) {
      bytes -= file.bytes();
      if (!adopted.isEmpty()) {
        adopted.remove(file.path());
      }
    }
  }

  void forgetBytes() {
    bytes = 0;
    repeats.clear();
    endAdoption();
  }

  /** A shard has come, for a change of 1, or gone, for -1. */
  void count(ShardState shard, int change) {
    int files = shard.contents().files().size();
    if (files >= shardsByFiles.length) {
      shardsByFiles = Arrays.copyOf(shardsByFiles, files + 1);
    }
    shardsByFiles[files] += change;
    references += (long) files * change;
  }
}
