/** {@code refloat cluster} and {@code refloat status}. */
package io.refloat.cli.cluster;
