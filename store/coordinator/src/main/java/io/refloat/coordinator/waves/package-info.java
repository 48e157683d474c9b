/**
 * How the coordinator tells hundreds of servers something at once: with one call for each rack,
 * which a server there passes on. See journal/decisions/recovery-waves.md.
 */
@NullMarked
package io.refloat.coordinator.waves;

import org.jspecify.annotations.NullMarked;
