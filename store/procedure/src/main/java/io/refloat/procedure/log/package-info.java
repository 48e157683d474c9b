/**
 * A ledger on shared storage: for each generation a log and its twin, and snapshots. Either log is
 * enough to fence and to read, and either of the last two snapshots to start from.
 *
 * <p>Three rules keep a reader from mistaking part of the history for all of it. A generation's log
 * is created before the counter reaches it, so a missing log is never an empty one. Entries are
 * numbered across generations, so a gap shows. And only what lies before a snapshot is ever
 * dropped, so past a gap there is a snapshot, or else the log is damaged.
 */
package io.refloat.procedure.log;
