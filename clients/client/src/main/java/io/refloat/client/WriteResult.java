package io.refloat.client;

import java.util.List;

/**
 * An acknowledged change, which is now on shared storage.
 *
 * @param applied false if its condition was not met
 * @param counters the new value for each of its increments, and each timestamp that it read, in
 *     order
 */
public record WriteResult(boolean applied, List<Long> counters) {}
