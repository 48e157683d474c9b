/**
 * A hostile client: valid requests of extreme shapes, invalid ones, and abuse of the transport,
 * from many connections at once, against nodes with small heaps. No process may end, and a
 * well-behaved client on another table must go on getting right answers.
 */
package io.refloat.drill.hostile;
