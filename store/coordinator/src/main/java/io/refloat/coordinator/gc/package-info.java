/**
 * Deletes what is no longer needed. A fence does not stop deletes, so nothing is deleted until a
 * durable record has named it as garbage; and garbage stays garbage, whoever is active by then.
 */
package io.refloat.coordinator.gc;
