/** The drill in which every shard of a table under load is split at once. */
package io.refloat.drill.splitburst;
