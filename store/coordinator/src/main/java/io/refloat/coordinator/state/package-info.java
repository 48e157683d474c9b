/**
 * The one truth: tables, shards, files and servers. {@link
 * io.refloat.coordinator.state.ClusterState} changes only by applying a {@link
 * io.refloat.coordinator.state.ClusterChange}, in the same way live, on a standby and in replay.
 * Nothing here knows of time, the network or anything that a restart would forget.
 */
package io.refloat.coordinator.state;
