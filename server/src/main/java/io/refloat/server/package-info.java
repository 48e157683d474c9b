/** The storage server: write path, log splitting, flush and compaction. */
package io.refloat.server;
