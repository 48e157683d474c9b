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
  private static final ByteString LOCATOR = ByteString.copyFrom(new byte[84]);

  private static final int MOST_FILES = 8;

  private final long id;
  private final long epoch;
  private final KeyRange range;
  private final List<SortedFile> files;
  private long reports;
  private long written;
  private boolean reporting;

  EmptyShard(ShardCommand open) {
    id = open.getShardId();
    epoch = open.getEpoch();
    range = open.getOpen().getRange();
    files = new ArrayList<>(open.getOpen().getFilesList());
  }

  long id() {
    return id;
  }

  /** About what a shard has at Tidewell, give or take. */
  ShardLoad load() {
    int share = 1 + (int) (id % 3);
    return ShardLoad.newBuilder()
        .setShardId(id)
        .setRequestsPerSecond(4 * share)
        .setUnflushedBytes(share * (5L << 19))
        .build();
  }

  /** New files, which replace the others if there are many. Empty while its last is unanswered. */
  Optional<FileChange> nextReport(int newFiles) {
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
    if (files.size() >= MOST_FILES) {
      change.addAllRemoved(files);
      files.clear();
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
