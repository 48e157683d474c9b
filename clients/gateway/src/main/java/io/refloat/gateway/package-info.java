/**
 * A stateless server for Cloud Bigtable's gRPC API, built on the client library. {@code calls}
 * admits each call and bounds its memory, {@code data} and {@code admin} answer it, and {@code
 * filter} evaluates row filters. See docs/using/bigtable.md.
 */
package io.refloat.gateway;
