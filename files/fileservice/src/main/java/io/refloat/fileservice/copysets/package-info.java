/**
 * Copysets: the few groups of three nodes on which segments are placed, so that the loss of three
 * nodes that were picked by chance is unlikely to take all copies of anything. The catalog keeps
 * the table, its leader revises it, and writers and repair place by it.
 */
package io.refloat.fileservice.copysets;
