/**
 * The server's one write-ahead log, which all its shards share. Being able to append to it is what
 * makes the server their owner, so reads are confirmed here too.
 */
package io.refloat.server.wal;
