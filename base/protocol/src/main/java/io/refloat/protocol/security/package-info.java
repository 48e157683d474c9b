/**
 * Mutual TLS, and who may call what. A process has one certificate, whose subject gives its name
 * and its role. See journal/decisions/security.md.
 */
package io.refloat.protocol.security;
