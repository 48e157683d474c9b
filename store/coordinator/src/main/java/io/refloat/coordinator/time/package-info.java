/** The time on which the cluster agrees, so that no one machine's wall clock decides anything. */
@NullMarked
package io.refloat.coordinator.time;

import org.jspecify.annotations.NullMarked;
