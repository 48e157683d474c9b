/** Shared storage in memory, with injectable faults, for tests and the simulation. */
package io.refloat.storage.memory;
