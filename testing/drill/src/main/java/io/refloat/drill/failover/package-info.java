/**
 * The failover table: each role against each fault, one case at a time, on a cluster of its own.
 * {@code FailoverCase} lists the cases, and {@code CaseDrill} runs one.
 */
package io.refloat.drill.failover;
