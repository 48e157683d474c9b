/** Months of a whole cluster's life in virtual time, in which nothing may keep growing. */
package io.refloat.drill.simulated.months;
