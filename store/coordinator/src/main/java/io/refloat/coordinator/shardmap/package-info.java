/**
 * Tells clients of the shard map, at a cost to the core's thread that does not depend on how many
 * they are. The core picks out {@code Changes}; another thread packs them as {@code News}, once;
 * and every follower is sent those same bytes. Start at {@link
 * io.refloat.coordinator.shardmap.ShardMapPublisher}.
 */
package io.refloat.coordinator.shardmap;
