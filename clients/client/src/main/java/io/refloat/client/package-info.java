/**
 * The Java client. Start at {@link io.refloat.client.RefloatClient}. The types here are the public
 * API; {@code routing} beneath them finds each request's server, batches and retries.
 */
package io.refloat.client;
