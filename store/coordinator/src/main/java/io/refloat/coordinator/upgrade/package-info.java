/** Finds out which cluster versions the nodes support, and tells them which one is active. */
package io.refloat.coordinator.upgrade;
