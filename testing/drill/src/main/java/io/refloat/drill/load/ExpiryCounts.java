package io.refloat.drill.load;

/**
 * The cells that were written to expire within seconds. The check covers them all.
 *
 * @param seenToExpire those that one get found and a later one did not. Gets follow a fifth of them
 * @param excusedLatenessS beyond the usual, on a given cluster that had been off before the drill
 */
public record ExpiryCounts(long written, long seenToExpire, long excusedLatenessS) {}
