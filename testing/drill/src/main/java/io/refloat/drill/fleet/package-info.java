/**
 * Real coordinators under all the servers, shards and clients of a very large cluster, on one
 * machine. The servers are stand-ins, so what is measured is the coordinator's share of the work.
 */
package io.refloat.drill.fleet;
