/**
 * The only place where Refloat keeps anything: immutable files, and logs with one writer that
 * anyone can fence. {@link io.refloat.storage.SharedStorage} is the contract; it asks for nothing
 * that HDFS cannot do.
 */
package io.refloat.storage;
