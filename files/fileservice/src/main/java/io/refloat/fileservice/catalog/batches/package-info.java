/** How the leader keeps the changes of millions of files from delaying those of logs. */
package io.refloat.fileservice.catalog.batches;
