/**
 * The catalog among hundreds of file nodes and of servers, on one machine. The catalog's members
 * and every client of the file service are real; the file nodes hold no bytes.
 */
package io.refloat.drill.bench.crowd;
