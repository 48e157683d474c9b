/** The guards on recovery: what writes cost, and how long requests take, when nothing fails. */
package io.refloat.drill.steady;
