package io.refloat.client.bulk;

import io.refloat.protocol.PackedCell;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/** The cells of some files in order, with only the latest of those that have one key. */
final class MergedSpills {
  private final PriorityQueue<Lane> lanes = new PriorityQueue<>();
  private final PackedCell current = new PackedCell();

  private static final class Lane implements Comparable<Lane> {
    final PackedCell cell = new PackedCell();
    private final SpillFile file;
    private final int age;
    private int nextBlock;
    private ByteBuffer block = ByteBuffer.allocate(0);

    Lane(SpillFile file, int age, byte[] start) {
      this.file = file;
      this.age = age;
      nextBlock = file.blockFor(start);
    }

    boolean advance() {
      int offset = cell.end();
      if (offset == block.limit()) {
        block = file.read(nextBlock++);
        offset = 0;
      }
      if (block.hasRemaining()) {
        cell.moveTo(block, offset);
      }
      return block.hasRemaining();
    }

    @Override
    public int compareTo(Lane other) {
      int order = cell.compareTo(other.cell);
      return order != 0 ? order : Integer.compare(age, other.age);
    }
  }

  /** Begins at the row {@code start}. The oldest file comes first. */
  MergedSpills(List<SpillFile> files, byte[] start) {
    for (int i = 0; i < files.size(); i++) {
      var lane = new Lane(files.get(i), files.size() - i, start);
      while (lane.advance()) {
        if (lane.cell.compareRow(start) >= 0) {
          lanes.add(lane);
          break;
        }
      }
    }
  }

  /** Valid until the next call. Null at the end. */
  @Nullable PackedCell next() {
    if (lanes.isEmpty()) {
      return null;
    }
    current.moveTo(lanes.element().cell);
    do {
      Lane lane = lanes.remove();
      if (lane.advance()) {
        lanes.add(lane);
      }
    } while (!lanes.isEmpty() && lanes.element().cell.compareTo(current) == 0);
    return current;
  }
}
