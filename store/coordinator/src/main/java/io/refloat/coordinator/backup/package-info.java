/**
 * The slow part of a backup or a restore, which runs beside the core. It reports to its procedure
 * through a {@link io.refloat.coordinator.state.Transfer}, and begins again after a takeover.
 */
package io.refloat.coordinator.backup;
