/** Racks lost and returned, one after another, from a cluster that has data at rest. */
package io.refloat.drill.lifetime;
