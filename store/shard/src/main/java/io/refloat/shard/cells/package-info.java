/** Stored cells, their order, and the cursor behind which every source of them stands. */
package io.refloat.shard.cells;
