/**
 * Runs: the bytes of a sorted file that holds one stretch of an epoch's edits. Their owner keeps
 * them in memory until a flush. If it has also written them to shared storage and then dies, the
 * heir reads them where they lie, and replays only the edits that came later.
 */
package io.refloat.shard.run;
