/** The bytes of an edit, which are the same in the log and in a memory table. */
package io.refloat.shard.edit;
