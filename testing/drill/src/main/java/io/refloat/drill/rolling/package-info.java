/** Restarts every node in turn under load, as an upgrade does. */
package io.refloat.drill.rolling;
