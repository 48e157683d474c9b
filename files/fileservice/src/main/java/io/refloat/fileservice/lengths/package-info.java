/**
 * How far logs are acknowledged, while the catalog has no record of that. The reasons are in
 * journal/bugs/two-old-disks-look-like-a-shorter-log.md.
 */
package io.refloat.fileservice.lengths;
