/**
 * What callers say to a shard and hear back. The meanings are those of {@code data.proto}. Byte
 * arrays are never copied defensively, so nobody changes one after handing it over.
 */
package io.refloat.shard.model;
