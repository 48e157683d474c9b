package io.refloat.server.bulkload;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.fuzz.FuzzTarget;
import io.refloat.protocol.PackedCell;
import io.refloat.shard.cells.StoredCell;
import io.refloat.shard.model.FamilySpec;
import io.refloat.shard.model.KeyRange;
import io.refloat.shard.model.Schema;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;

/** The input as the cells that a client sends for a bulk load. What is taken must be in order. */
public final class StagedCellsFuzz implements FuzzTarget {
  private static final Schema SCHEMA = new Schema(1, List.of(new FamilySpec(1, "f", 1, 0)));

  @Override
  public void decode(byte[] input) {
    var taken = new ArrayList<StoredCell>();
    var cells =
        new StagedCells(
            SCHEMA, KeyRange.ALL, new StagedCells.Times(_ -> 5, 5, 5), it -> taken.add(it.copy()));
    try {
      cells.addAll(input);
      KeyRange rows = cells.finish();
      assertThat(taken).allMatch(it -> rows.contains(it.copyRow()) && it.timestamp() >= 0);
    } catch (IllegalArgumentException _) {
      return;
    }
    assertThat(taken).isSorted().hasSameSizeAs(new TreeSet<>(taken));
  }

  @Override
  public List<byte[]> seeds() {
    var out = ByteBuffer.allocate(1 << 10);
    for (String row : List.of("a", "b")) {
      for (long micros : new long[] {PackedCell.NO_TIMESTAMP, 9, 5, 1}) {
        PackedCell.write(
            out, copyFromUtf8(row), 1, copyFromUtf8("q"), micros, false, copyFromUtf8("v"));
      }
    }
    return List.of(FuzzTarget.bytesOf(out.flip()));
  }
}
