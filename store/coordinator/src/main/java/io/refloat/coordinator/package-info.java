/**
 * The coordinator. {@link io.refloat.coordinator.Coordinator} is the process, and {@link
 * io.refloat.coordinator.CoordinatorLeader} is what it does while it is the active one.
 *
 * <p>A request comes in through {@code api} and becomes a procedure of {@code operations} or, when
 * {@code detection} finds a server dead, of {@code recovery}. Procedures change the {@code state};
 * {@code assignment} then opens and closes shards to match, where {@code placement} says, and
 * {@code garbage} deletes what is left over. Some operations come not from a request, but from
 * {@code balancing}.
 */
package io.refloat.coordinator;
