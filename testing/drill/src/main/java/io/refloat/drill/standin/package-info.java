/**
 * Servers that hold no data, hundreds to a process, for drills of the coordinator at full size.
 * They speak the real protocol on real ports, and do at once whatever they are told.
 */
package io.refloat.drill.standin;
