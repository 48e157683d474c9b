/**
 * Time, threads and randomness, behind one seam. Code that takes these from an {@link
 * io.refloat.environment.Environment} is plain blocking code in production, and repeats exactly
 * under the simulation.
 */
package io.refloat.environment;
