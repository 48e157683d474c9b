package io.refloat.fileservice.copysets;

/** How well some copies are spread. Each count stops at three. */
public record Spread(int copies, int racks, int zones) {
  public boolean isBelow(Spread other) {
    return copies < other.copies || racks < other.racks || zones < other.zones;
  }
}
