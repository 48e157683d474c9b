/**
 * The real coordinators, servers and client, in virtual time, over storage in memory and a network
 * that misbehaves. One seed decides the settings, the load, the faults and every switch between
 * threads, so it repeats a run exactly.
 */
package io.refloat.drill.simulated;
