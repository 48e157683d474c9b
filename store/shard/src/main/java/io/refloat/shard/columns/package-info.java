/**
 * Blocks that hold each field of their cells as a column of packed numbers, which suits time
 * series. They need no schema, and are searched and read as they are stored.
 * journal/decisions/column-blocks.md has the options and their sizes.
 *
 * <pre>
 * block = numbers of rows and of cells, keys of the rows, first cell of each row,
 *         qualifiers, forms, timestamps, epochs, counters, long values,
 *         number of columns of values, values..., mark
 * </pre>
 */
package io.refloat.shard.columns;
