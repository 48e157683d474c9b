/**
 * {@code refloat machine}: the nodes on one machine of a real cluster. See
 * docs/operating/deploying.md.
 */
package io.refloat.cli.machine;
