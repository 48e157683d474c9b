/**
 * A catalog member's files, seen while Ratis is not running on them: checked before each start, and
 * replaced as a whole by another member's when those are ahead.
 */
package io.refloat.fileservice.catalog.disk;
