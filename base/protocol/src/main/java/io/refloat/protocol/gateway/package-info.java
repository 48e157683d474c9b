/** All that the other modules know of the Bigtable gateway, whose jars they do not carry. */
package io.refloat.protocol.gateway;
