/**
 * Splitting the log ahead of a death. The shards' runs are already grouped and sorted, so a server
 * only copies them to shared files, with a manifest, and its heirs read them where they lie. Just
 * the log's tail is then left to split. No write waits for any of this.
 */
package io.refloat.server.checkpoint;
