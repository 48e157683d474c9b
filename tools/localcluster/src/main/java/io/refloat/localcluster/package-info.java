/**
 * A cluster on one machine, with a process for each node. {@link
 * io.refloat.localcluster.LocalCluster} starts, stops and harms its nodes; {@link
 * io.refloat.localcluster.ThrowawayCluster} is one that does not outlive the drill that made it.
 * {@link io.refloat.localcluster.DeployedMachine} runs one machine's part of a larger cluster.
 */
package io.refloat.localcluster;
