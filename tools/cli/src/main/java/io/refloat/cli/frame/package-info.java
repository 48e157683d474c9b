/** What all commands share: their options, how they print and log, and how they fail. */
package io.refloat.cli.frame;
