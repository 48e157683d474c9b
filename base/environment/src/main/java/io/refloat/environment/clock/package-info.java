/**
 * The running time, as each server and the active coordinator work it out from the monotonic clocks
 * of several machines. {@link io.refloat.environment.clock.TimeRule} decides, and {@link
 * io.refloat.environment.clock.AnchoredClock} carries the result on. See
 * journal/decisions/anchored-clocks.md.
 */
package io.refloat.environment.clock;
