/** The drill that restarts and replaces a coordinator with a long log and a large state. */
package io.refloat.drill.restart;
