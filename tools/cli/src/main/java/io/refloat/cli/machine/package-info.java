/** {@code refloat machine}: the nodes on one machine of a real cluster. See docs/deploying.md. */
package io.refloat.cli.machine;
