/**
 * How changes, procedures and snapshots are stored. Each record starts with a tag, which is also
 * its version: a new layout gets a new tag, and an old tag is read for ever and never used again.
 */
package io.refloat.coordinator.format;
