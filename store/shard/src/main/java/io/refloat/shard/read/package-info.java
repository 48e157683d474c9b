/** Turns stored cells into rows: applies tombstones, the families' limits and the selection. */
package io.refloat.shard.read;
