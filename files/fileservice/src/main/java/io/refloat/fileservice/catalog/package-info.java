/**
 * The catalog: names, lengths and placement, replicated by Apache Ratis. {@link
 * io.refloat.fileservice.catalog.CatalogNode} is one member, and {@link
 * io.refloat.fileservice.catalog.client.CatalogClient} is how everyone else reaches the group. What
 * is replicated is in {@code state}; how, and how a member gets over a bad disk, is in {@code
 * group}.
 */
package io.refloat.fileservice.catalog;
