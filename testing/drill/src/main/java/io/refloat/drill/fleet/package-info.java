/**
 * Real coordinators and a real catalog under all the servers, shards, files and clients of a very
 * large cluster, on one machine. The servers are stand-ins, so what is measured is the share of the
 * work that comes before an heir's own.
 */
package io.refloat.drill.fleet;
