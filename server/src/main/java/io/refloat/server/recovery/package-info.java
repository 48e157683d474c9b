/**
 * Splitting a dead server's log by shard. Each task turns a stretch of the fenced log into one
 * file, with a piece for each shard, which that shard's new owner replays as it opens it.
 */
package io.refloat.server.recovery;
