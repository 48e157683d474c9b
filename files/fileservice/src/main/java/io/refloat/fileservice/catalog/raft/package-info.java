/**
 * The Raft group. A {@link io.refloat.fileservice.catalog.raft.RaftMember} first rejoins, which
 * makes up for a disk that may have gone back in time, and then runs Apache Ratis over our own
 * network. Why rejoining is safe is argued in {@code journal/decisions/catalog-old-disks.md}.
 */
package io.refloat.fileservice.catalog.raft;
