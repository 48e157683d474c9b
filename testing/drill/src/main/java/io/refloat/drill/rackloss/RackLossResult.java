package io.refloat.drill.rackloss;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.refloat.drill.Drill;
import io.refloat.drill.load.ExpiryCounts;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The result of a rack-loss drill. The figures of its first loss are its own fields, since a real
 * loss is nearly always a first one.
 *
 * @param asPlanned whether the set-up had no {@code shortfalls}, which are looked for only with a
 *     fault from outside
 * @param maxAgeS the table's limit on age; zero for none
 * @param cacheMb the most that any survivor's cache may hold, to set beside its data at rest
 * @param refusalsByCause of this member, over the whole drill
 */
public record RackLossResult(
    boolean asPlanned,
    List<String> shortfalls,
    @JsonUnwrapped RackLossFigures first,
    double worstBlackoutFromFaultS,
    long maxAgeS,
    ExpiryCounts expiringCells,
    long cacheMb,
    Map<String, Integer> refusalsByCause,
    List<RackLossFigures> laterLosses)
    implements Drill.MayFallShort {

  static RackLossResult of(
      List<String> shortfalls,
      List<RackLossFigures> losses,
      Duration maxAge,
      ExpiryCounts expiring,
      long cacheMb,
      Map<String, Integer> refusalsByCause) {
    return new RackLossResult(
        shortfalls.isEmpty(),
        shortfalls,
        losses.getFirst(),
        losses.stream().mapToDouble(RackLossFigures::blackoutFromFaultS).max().orElseThrow(),
        maxAge.toSeconds(),
        expiring,
        cacheMb,
        refusalsByCause,
        losses.subList(1, losses.size()));
  }

  public List<RackLossFigures> losses() {
    return Stream.concat(Stream.of(first), laterLosses.stream()).toList();
  }
}
