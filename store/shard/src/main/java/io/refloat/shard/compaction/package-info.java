/** Which files to merge, and which cells a flush or a compaction may leave out. */
package io.refloat.shard.compaction;
