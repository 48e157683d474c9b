/**
 * The chaos drill: storms of overlapping faults on real processes under recorded load. {@link
 * io.refloat.drill.chaos.ChaosDrill} is the outline, and journal/decisions/chaos-injection.md the
 * reasons.
 */
package io.refloat.drill.chaos;
