/**
 * What the cluster does unasked: it moves, splits and merges shards, and empties drained servers.
 *
 * <p>Once a round the {@link io.refloat.coordinator.balancing.Balancer} takes a sample of the
 * cluster. Planners turn it into proposals, off the core's thread, and a queue submits those as
 * ordinary operations, a few at a time. Only those operations are durable: a new coordinator
 * watches for a while, and plans afresh.
 */
package io.refloat.coordinator.balancing;
