/**
 * Mutations, with or without a check. Each becomes one of Refloat's changes, so it is applied
 * exactly once. Those that servers cannot work out alone are preceded by a read, on which they
 * depend.
 */
package io.refloat.hbase.write;
