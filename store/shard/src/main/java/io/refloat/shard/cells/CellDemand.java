package io.refloat.shard.cells;

/**
 * The cells that can have a bearing on a read: those of some families, but for puts below a
 * timestamp. Such a put hides nothing above it. One that is too new may, by a limit on versions.
 *
 * @param families as in {@link CellBounds}
 */
public record CellDemand(long families, long fromMicros) {
  public static final CellDemand ALL = new CellDemand(-1, 0);

  public boolean isOfAll() {
    return families == ALL.families && fromMicros == ALL.fromMicros;
  }

  public boolean mayNeed(CellBounds cells) {
    return (families & cells.families()) != 0 && cells.highestTimestamp() >= fromMicros;
  }
}
