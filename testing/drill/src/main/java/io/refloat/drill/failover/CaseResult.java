package io.refloat.drill.failover;

import java.util.List;

/**
 * One row of the table.
 *
 * @param longestWaitS of any request, from when it was due
 * @param takeovers how often the active coordinator changed
 * @param evictions each server that was declared dead, with the reason
 */
public record CaseResult(
    String role,
    String fault,
    double longestWaitS,
    double p99S,
    long healthyEvicted,
    long takeovers,
    List<String> evictions) {}
