/** {@code refloat certs}: the certificates of a cluster that uses TLS. */
package io.refloat.cli.certs;
