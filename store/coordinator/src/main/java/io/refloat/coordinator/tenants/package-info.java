/** Tenants' rules: how they are changed, how servers get them, and what holds limits together. */
package io.refloat.coordinator.tenants;
