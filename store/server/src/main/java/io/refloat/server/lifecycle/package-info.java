/**
 * What lasts as long as one incarnation of a server: its threads end together, and a bug in any of
 * them ends it. Only the {@link io.refloat.server.lifecycle.ServerCounters} outlive it.
 */
package io.refloat.server.lifecycle;
