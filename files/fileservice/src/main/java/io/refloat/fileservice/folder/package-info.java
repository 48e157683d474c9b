/** What file nodes and catalog members share in taking a data folder for their own. */
package io.refloat.fileservice.folder;
