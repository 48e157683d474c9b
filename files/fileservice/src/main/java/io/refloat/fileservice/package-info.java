/** The replicated file service: file nodes, the catalog and their client. */
package io.refloat.fileservice;
