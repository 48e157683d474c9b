/**
 * Decides that a server is dead. A wrong verdict costs time and never data, because the server's
 * log is fenced before anything else happens. So this may be quick; but it must not blame every
 * server for the coordinator's own trouble.
 */
package io.refloat.coordinator.detection;
