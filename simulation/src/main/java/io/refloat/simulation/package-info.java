/** Virtual time, a seeded scheduler and an unreliable network, for tests and drills. */
package io.refloat.simulation;
