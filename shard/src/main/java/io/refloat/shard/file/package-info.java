/**
 * Immutable sorted files on shared storage, and the cache of their blocks.
 *
 * <pre>
 * file    = section..., top index, retry memory, footer
 * section = block of cells..., index of those blocks, Bloom filter of their rows
 * </pre>
 *
 * <p>An index is itself a block of cells: the last cell of each thing that it indexes, with that
 * thing's place as its value. Only the footer is held for an open file, so it may be of any size.
 */
package io.refloat.shard.file;
