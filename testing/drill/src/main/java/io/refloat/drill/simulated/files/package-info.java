/**
 * The file service in virtual time: its real client, file nodes and catalog logic, under the
 * storage drill's workload and checks. Only the network, the disks' durability and Ratis are
 * modelled. {@link io.refloat.drill.simulated.files.FileServiceRun} is one seed.
 */
package io.refloat.drill.simulated.files;
