package io.refloat.drill.falsealarms;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one case cost.
 *
 * @param stalledS the longest pause or cut, as it really came out; null if the case has none
 * @param longestWaitS of any request from the fault on, counted from when it was due
 * @param targetS the stall and half a second
 * @param healthyEvicted not counting the servers of a rack that was wholly silent
 * @param evictions each server that was declared dead, with the reason
 */
public record AlarmResult(
    String fault,
    @Nullable Double stalledS,
    double longestWaitS,
    @Nullable Double targetS,
    long healthyEvicted,
    long takeovers,
    List<String> evictions) {

  boolean missedItsTarget() {
    return targetS != null && longestWaitS > targetS;
  }
}
