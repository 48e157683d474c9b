/**
 * The threads around the core. A {@link io.refloat.procedure.runner.Runner} is a standby until it
 * wins a generation, is active for that generation's tenure, and is then a standby again.
 */
package io.refloat.procedure.runner;
