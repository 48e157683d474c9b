/** {@code refloat run}: one node of a cluster, in the foreground, with a file for each role. */
package io.refloat.cli.run;
