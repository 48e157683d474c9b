/**
 * Immutable sorted files on shared storage, and the cache of their blocks.
 *
 * <pre>
 * file    = section..., root of the index, write history, summary, footer
 * section = block of cells..., index of those blocks, Bloom filter of their rows
 * </pre>
 *
 * <p>The index is a tree, whose blocks are themselves blocks of cells: each a key, with the place
 * of what it points to as its value. Its inner blocks lie between the sections, and the chunks of a
 * large value lie before the block of its cell. No block grows with the file or with a value, and
 * only the footer is held for an open file, so it may be of any size.
 */
package io.refloat.shard.file;
