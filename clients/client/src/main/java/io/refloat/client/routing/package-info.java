/**
 * Gets a request to the server that owns its row, however often the owner changes. Not public API.
 * All state here is guarded by the {@link io.refloat.client.routing.Router}'s lock.
 */
package io.refloat.client.routing;
