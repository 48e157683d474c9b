/**
 * Limits on age. The cluster's time says which cells have expired, and may go back. A logged {@link
 * io.refloat.shard.expiry.Horizon} keeps them hidden when it does.
 */
package io.refloat.shard.expiry;
