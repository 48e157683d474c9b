/** The refloat command. */
package io.refloat.cli;
