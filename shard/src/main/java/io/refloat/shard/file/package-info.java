/** Immutable sorted files on shared storage, and the cache of their blocks. */
package io.refloat.shard.file;
