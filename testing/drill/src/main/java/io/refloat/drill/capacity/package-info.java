/** The highest open-loop load that a cluster holds, against which a fault's load is chosen. */
package io.refloat.drill.capacity;
