/**
 * A cluster on one machine, with a process for each node. {@link
 * io.refloat.localcluster.LocalCluster} starts, stops and harms its nodes; {@link
 * io.refloat.localcluster.ThrowawayCluster} is one that does not outlive the drill that made it.
 */
package io.refloat.localcluster;
