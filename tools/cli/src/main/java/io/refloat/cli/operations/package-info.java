/** Commands that submit operations on tables and shards, and that follow or cancel them. */
package io.refloat.cli.operations;
