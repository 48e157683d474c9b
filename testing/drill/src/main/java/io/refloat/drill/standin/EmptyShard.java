package io.refloat.drill.standin;

import com.google.protobuf.ByteString;
import io.refloat.protocol.StorageLayout;
import io.refloat.protocol.control.FileChange;
import io.refloat.protocol.control.ShardCommand;
import io.refloat.protocol.control.ShardLoad;
import io.refloat.protocol.control.SortedFile;
import io.refloat.protocol.table.KeyRange;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** One epoch of a shard on a stand-in, whose files are only names. Its holder guards it. */
final class EmptyShard {
  /** As long as the file service's, with three copies on nodes named like "file-node-123". */
  static final ByteString LOCATOR = ByteString.copyFrom(new byte[84]);

  private final long id;
  private final long table;
  private final long epoch;
  private final KeyRange range;
  private final List<SortedFile> files;
  private long reports;
  private long written;
  private boolean reporting;

  EmptyShard(ShardCommand open) {
    id = open.getShardId();
    table = open.getOpen().getTableId();
    epoch = open.getEpoch();
    range = open.getOpen().getRange();
    files = new ArrayList<>(open.getOpen().getFilesList());
  }

  long id() {
    return id;
  }

  KeyRange range() {
    return range;
  }

  /** Sorted, with a file as often as it is referred to. */
  List<String> paths() {
    return files.stream().map(SortedFile::getPath).sorted().toList();
  }

  /** About what a shard has at Tidewell, give or take. */
  ShardLoad load() {
    int share = 1 + (int) (id % 3);
    return ShardLoad.newBuilder()
        .setShardId(id)
        .setTableId(table)
        .setRequestsPerSecond(4 * share)
        .setUnflushedBytes(share * (5L << 19))
        .build();
  }

  /** Those that have been reported, or none while a report is unanswered. */
  List<String> settledPaths() {
    return reporting ? List.of() : files.stream().map(SortedFile::getPath).toList();
  }

  /** New files, which replace some if there are many. Empty while its last is unanswered. */
  Optional<FileChange> nextReport(int newFiles, StandInFiles habit) {
    if (reporting) {
      return Optional.empty();
    }
    reporting = true;
    reports++;
    var change =
        FileChange.newBuilder()
            .setShardId(id)
            .setEpoch(epoch)
            .setNumber(reports)
            .setFlushedThrough(reports)
            .setInheritanceFlushed(true);
    if (files.size() >= habit.compactAt()) {
      List<SortedFile> newest =
          files.subList(Math.max(files.size() - habit.compacted(), 0), files.size());
      change.addAllRemoved(newest);
      newest.clear();
    }
    for (int i = 0; i < newFiles; i++) {
      files.add(
          SortedFile.newBuilder()
              .setPath(StorageLayout.sortedFile(epoch, ++written))
              .setRange(range)
              .setBytes(StandIns.FILE_BYTES)
              .build());
      change.addAdded(files.getLast().toBuilder().setLocator(LOCATOR));
    }
    return Optional.of(change.build());
  }

  void reported() {
    reporting = false;
  }
}
