/**
 * What the catalog replicates. Only a {@link io.refloat.fileservice.catalog.state.CatalogChange}
 * alters it, the same way on every member; nothing here knows of time, the network or Raft.
 */
package io.refloat.fileservice.catalog.state;
