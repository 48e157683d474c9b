/**
 * A toy cluster that lives inside one node's process, and loses servers so that the JVM has run a
 * recovery before a real one comes. It opens no port, and touches no disk or shared storage.
 */
package io.refloat.cli.rehearsal;
