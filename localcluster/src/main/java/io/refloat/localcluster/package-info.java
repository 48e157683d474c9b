/** A cluster on one machine, with a process for each node. */
package io.refloat.localcluster;
