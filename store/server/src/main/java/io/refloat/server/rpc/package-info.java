/**
 * What clients see: writes, reads and scans. A write is checked, prepared by its shard, logged,
 * applied and only then acknowledged; a read is answered only once storage has confirmed it.
 */
package io.refloat.server.rpc;
