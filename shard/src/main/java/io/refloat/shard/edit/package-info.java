/** The bytes of an edit, which are the same in the log, in a log piece and in a memory table. */
package io.refloat.shard.edit;
