/**
 * The data of one shard, with no network and no threads. Start at {@link io.refloat.shard.Shard}.
 *
 * <p>A change is drafted as an {@code edit}, checked against {@code retry} memory, put in a {@code
 * memory} table and made visible once it is in the log. A seal moves it to a {@code run}, a flush
 * to a sorted {@code file}, and {@code compaction} merges those. A {@code read} merges the {@code
 * cells} of them all.
 */
package io.refloat.shard;
