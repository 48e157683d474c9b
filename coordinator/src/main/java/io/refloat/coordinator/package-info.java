/** Cluster state, its procedures, placement and failure detection. */
package io.refloat.coordinator;
