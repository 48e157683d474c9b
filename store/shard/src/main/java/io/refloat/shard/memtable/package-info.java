/**
 * Unflushed edits. Both kinds of table keep edits as the bytes that the log has, and add only an
 * index of primitives, so the collector sees a few large arrays rather than an object a cell.
 */
package io.refloat.shard.memtable;
