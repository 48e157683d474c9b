/** Recorded load on a cluster that runs elsewhere, while somebody else causes the faults. */
package io.refloat.drill.witness;
