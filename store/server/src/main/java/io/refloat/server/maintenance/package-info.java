/**
 * Keeps a server within its bounds: first by flushing, compacting and trimming the log, and when
 * those fall behind, by refusing writes.
 */
package io.refloat.server.maintenance;
