package io.refloat.drill.rackloss;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.refloat.drill.load.ExpiryCounts;
import java.time.Duration;
import java.util.List;

/**
 * The result of a rack-loss drill. The figures of its first loss are its own fields, since a real
 * loss is nearly always a first one.
 *
 * @param maxAgeS the table's limit on age; zero for none
 * @param cacheMb the most that any survivor's cache may hold, to set beside its data at rest
 */
public record RackLossResult(
    @JsonUnwrapped RackLossFigures first,
    double worstBlackoutFromFaultS,
    long maxAgeS,
    ExpiryCounts expiringCells,
    long cacheMb,
    List<RackLossFigures> laterLosses) {

  static RackLossResult of(
      List<RackLossFigures> losses, Duration maxAge, ExpiryCounts expiring, long cacheMb) {
    return new RackLossResult(
        losses.getFirst(),
        losses.stream().mapToDouble(RackLossFigures::blackoutFromFaultS).max().orElseThrow(),
        maxAge.toSeconds(),
        expiring,
        cacheMb,
        losses.subList(1, losses.size()));
  }
}
