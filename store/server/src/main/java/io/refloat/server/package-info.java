/**
 * The storage server. {@link io.refloat.server.StorageServer} is the process, which lives through
 * one incarnation after another. Within an incarnation:
 *
 * <pre>
 * clients ──────► serving ──► hosting ──► log ──► shared storage
 * coordinator ──► hosting (open, flush, close) ──► inheritance (edits from a dead server's log)
 * upkeep ───────► flushes, compacts and trims; hosting reports the files to the coordinator
 * </pre>
 */
package io.refloat.server;
