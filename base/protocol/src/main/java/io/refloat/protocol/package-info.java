/**
 * How nodes and clients talk. The services are in {@code src/main/proto}. {@link
 * io.refloat.protocol.Network} carries their calls, and {@link io.refloat.protocol.GrpcNetwork} is
 * the one place that builds channels and servers.
 */
package io.refloat.protocol;
