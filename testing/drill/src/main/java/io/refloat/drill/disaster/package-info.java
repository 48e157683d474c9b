/** The loss of a whole cluster, and its tables' return from a backup. */
package io.refloat.drill.disaster;
