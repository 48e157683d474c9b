/** Tells the coordinator what the admission has counted: who uses this server, and which rows. */
package io.refloat.server.usage;
