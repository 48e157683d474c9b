/**
 * Kinds of request that the recorded load lacks, and behind which bugs were found. Each runs on
 * tables of its own beside that load, and checks its own answers as they come.
 */
package io.refloat.drill.sideload;
