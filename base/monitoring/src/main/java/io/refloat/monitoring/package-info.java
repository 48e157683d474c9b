/**
 * What a monitoring system sees of a node. Only a node's process uses this module: the other
 * modules record through {@link io.refloat.environment.Metrics}. See docs/operating/monitoring.md.
 */
package io.refloat.monitoring;
