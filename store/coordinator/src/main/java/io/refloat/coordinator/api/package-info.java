/**
 * What the active coordinator answers to servers, clients and operators. Handlers are called on the
 * network's threads, and do their work in a transaction; so nobody hears of what is not durable.
 */
package io.refloat.coordinator.api;
