/** The Java client: routing, batching and retries. */
package io.refloat.client;
