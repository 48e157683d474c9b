/**
 * Adds up servers' reports of who uses them, for {@code refloat top}, the console and Prometheus.
 * All of it runs on a thread of its own, and none of it is durable.
 */
package io.refloat.coordinator.usage;
