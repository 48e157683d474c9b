/** What file nodes, the catalog and their clients share in dealing with full disks. */
package io.refloat.fileservice.space;
