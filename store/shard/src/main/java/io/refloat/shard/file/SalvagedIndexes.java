package io.refloat.shard.file;

import io.refloat.shard.cells.ByteReader;
import io.refloat.shard.cells.StoredCell;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;

/**
 * What the indexes that are left say of a damaged file. Only footers at known places are read, so
 * no value can pass for any of it.
 */
final class SalvagedIndexes {
  private final NavigableSet<Long> boundaries = new TreeSet<>(List.of(0L));
  private final Set<Long> ofCells = new HashSet<>();
  private final Set<Long> ofOthers = new HashSet<>();
  private final SoundBytes bytes;

  SalvagedIndexes(SoundBytes bytes, List<SalvagedCells.Place> sortedFiles) {
    this.bytes = bytes;
    for (SalvagedCells.Place file : sortedFiles) {
      long footerAt = file.end() - Footer.BYTES;
      boundaries.addAll(List.of(file.start(), footerAt, file.end()));
      if (bytes.has(footerAt, file.end())) {
        Footer footer = Footer.decode(ByteReader.of(bytes.read(footerAt, Footer.BYTES)));
        var _ = add(file.start(), footer.history(), ofOthers);
        addIndex(file.start(), footer.topIndex());
      }
    }
  }

  private void addIndex(long origin, BlockHandle index) {
    BlockHandle stored = add(origin, index, ofOthers);
    if (!bytes.has(stored.offset(), stored.end())) {
      return;
    }
    var entries = new RowBlockCursor(bytes.load(stored));
    for (StoredCell entry = entries.next(); entry != null; entry = entries.next()) {
      switch (IndexEntry.of(entry)) {
        case IndexEntry.Block(BlockHandle cells) -> add(origin, cells, ofCells);
        case IndexEntry.Subtree(BlockHandle lower) -> addIndex(origin, lower);
        case IndexEntry.Section(BlockHandle lower, BlockHandle filter, _) -> {
          var _ = add(origin, filter, ofOthers);
          addIndex(origin, lower);
        }
      }
    }
  }

  private BlockHandle add(long origin, BlockHandle block, Set<Long> kind) {
    var stored = new BlockHandle(origin + block.offset(), block.length());
    kind.add(stored.offset());
    boundaries.addAll(List.of(stored.offset(), stored.end()));
    return stored;
  }

  /** The first place from there on at which something begins that is no later chunk of a value. */
  long boundaryFrom(long offset) {
    return Objects.requireNonNullElse(boundaries.ceiling(offset), Long.MAX_VALUE);
  }

  boolean namesCells(long offset) {
    return ofCells.contains(offset);
  }

  /** An index, a filter or a history. */
  boolean namesOther(long offset) {
    return ofOthers.contains(offset);
  }
}
