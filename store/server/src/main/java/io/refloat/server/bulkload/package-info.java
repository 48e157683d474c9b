/** A server's part in bulk loads: it writes a client's sorted cells as files, past the log. */
package io.refloat.server.bulkload;
