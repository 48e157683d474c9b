/** A server that pauses for long, is replaced, and wakes up believing that it owns its shards. */
package io.refloat.drill.zombie;
