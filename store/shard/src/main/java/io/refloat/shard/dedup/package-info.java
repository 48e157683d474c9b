/** Remembers what became of recent changes, so that a retry is answered and never applied again. */
package io.refloat.shard.dedup;
