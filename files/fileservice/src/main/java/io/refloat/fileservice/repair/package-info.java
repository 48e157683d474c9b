/**
 * Keeps every sealed segment at three sound copies over as many racks as are alive, in a copyset
 * and on disks that are evenly full; empties the nodes that retire; and deletes the copies that
 * nobody needs. It runs on the catalog's leader, and remembers nothing that a new leader cannot
 * find out again. {@link io.refloat.fileservice.repair.Repair} wires the parts together.
 */
package io.refloat.fileservice.repair;
