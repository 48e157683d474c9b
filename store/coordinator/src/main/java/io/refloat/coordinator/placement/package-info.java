/** Chooses a server for each shard that is to be opened. Nothing here is durable. */
package io.refloat.coordinator.placement;
