/** {@code refloat drill} and {@code refloat bench}. What they do is in the drill module. */
package io.refloat.cli.drill;
