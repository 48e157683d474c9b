/**
 * A file service of hundreds of nodes and millions of files on one machine. The nodes are the real
 * ones, many to a process, and keep logs and whatever else is really written. The shards' files are
 * <em>phantoms</em>: the catalog has real entries for them, and the nodes only know their ids.
 */
package io.refloat.drill.hollow;
