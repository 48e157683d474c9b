/** The commands by which several teams share a cluster. */
package io.refloat.cli.tenants;
