/** Holds the calls that the coordinator answers to their callers' grants. */
package io.refloat.coordinator.access;
