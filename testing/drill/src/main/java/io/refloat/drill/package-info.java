/** Load, faults, the history checker and the simulation of a whole cluster. */
package io.refloat.drill;
