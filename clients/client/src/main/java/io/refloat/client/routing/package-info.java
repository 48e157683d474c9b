/**
 * Gets a request to the server that owns its row, however often the owner changes. Not public API.
 *
 * <p>{@link io.refloat.client.routing.RequestMachine} decides what becomes of a request, and a
 * {@link io.refloat.client.routing.Turn} does it. The caller's thread finds the shard, and hands
 * the request to that server's {@link io.refloat.client.routing.ServerQueue}, which runs on the
 * thread of its connection. The {@link io.refloat.client.routing.Watchdog} ends what is late, and
 * starts over when an error of the JVM may have dropped a step.
 *
 * <p>Locks are taken in the order request, map, route, and nothing is sent or completed under one.
 */
package io.refloat.client.routing;
