/**
 * The refloat command, which wires the other modules together. A command is one file that extends
 * {@link io.refloat.cli.frame.Subcommand} and is listed by its parent, starting from {@link
 * io.refloat.cli.Main}.
 */
package io.refloat.cli;
