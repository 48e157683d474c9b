package io.refloat.hbase.read;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.hadoop.hbase.Cell;
import org.apache.hadoop.hbase.filter.Filter;
import org.apache.hadoop.hbase.filter.FuzzyRowFilter;
import org.apache.hadoop.hbase.shaded.protobuf.generated.FilterProtos;
import org.apache.hadoop.hbase.unsafe.HBasePlatformDependent;
import org.apache.hadoop.hbase.util.Pair;

/**
 * HBase's FuzzyRowFilter loses its wildcards, and so misses rows, in a JVM that does not open
 * {@code java.nio} to it. Its servers do, and applications need not. This one matches keys itself,
 * and gives the rest of that filter its masks in the form that they have on a server.
 */
final class MendedFuzzyFilter extends FuzzyRowFilter {
  private static final byte FIXED = -1;

  /** Keys and their masks. A wildcard is 0 in both. */
  private final List<Pair<byte[], byte[]>> patterns;

  private boolean rejectsRow;

  private MendedFuzzyFilter(List<Pair<byte[], byte[]>> patterns) {
    super(patterns);
    this.patterns = patterns;
  }

  static boolean isNeededFor(Filter filter) {
    return filter.getClass() == FuzzyRowFilter.class && !HBasePlatformDependent.unaligned();
  }

  static Filter of(Filter fuzzy) throws IOException {
    var patterns = new ArrayList<Pair<byte[], byte[]>>();
    for (var given :
        FilterProtos.FuzzyRowFilter.parseFrom(fuzzy.toByteArray()).getFuzzyKeysDataList()) {
      byte[] key = given.getFirst().toByteArray();
      byte[] mask = given.getSecond().toByteArray();
      for (int i = 0; i < mask.length; i++) {
        mask[i] = mask[i] <= 0 ? FIXED : 0;
        key[i] &= mask[i];
      }
      patterns.add(new Pair<>(key, mask));
    }
    return new MendedFuzzyFilter(patterns);
  }

  @Override
  public ReturnCode filterCell(Cell cell) {
    for (Pair<byte[], byte[]> pattern : patterns) {
      if (fits(cell, pattern.getFirst(), pattern.getSecond())) {
        return ReturnCode.INCLUDE;
      }
    }
    rejectsRow = true;
    return ReturnCode.SEEK_NEXT_USING_HINT;
  }

  @Override
  public boolean filterRow() {
    return rejectsRow;
  }

  @Override
  public void reset() {
    rejectsRow = false;
  }

  /** As in HBase, a key that is shorter than the pattern need only fit as far as it goes. */
  private static boolean fits(Cell cell, byte[] key, byte[] mask) {
    for (int i = 0; i < Math.min(cell.getRowLength(), key.length); i++) {
      if ((cell.getRowArray()[cell.getRowOffset() + i] & mask[i]) != key[i]) {
        return false;
      }
    }
    return true;
  }
}
