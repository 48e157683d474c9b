/** The data of one shard: memory table, sorted files, replay and retry memory. */
package io.refloat.shard;
