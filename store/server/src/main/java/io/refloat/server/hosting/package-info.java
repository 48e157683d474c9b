/**
 * The shards that one incarnation owns: how the coordinator's commands open, flush and close them,
 * and which of their edits the coordinator does not yet know to be in files.
 */
package io.refloat.server.hosting;
