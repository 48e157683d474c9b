/**
 * Faults of disks, links and clocks, injected from outside a node by a small library that is loaded
 * into its process. The library's C source is among this package's resources.
 */
package io.refloat.drill.chaos.shim;
