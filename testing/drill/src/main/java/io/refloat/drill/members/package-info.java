/**
 * Several load machines that run one drill in step. Each member runs the same fixed script, and
 * they exchange only data: readings of a clock, what each has seen, and their histories.
 */
package io.refloat.drill.members;
