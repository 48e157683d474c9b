/** The one budget from which all of a server's work in progress takes its memory. */
package io.refloat.shard.budget;
