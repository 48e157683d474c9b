/**
 * Clients of shared storage that check every answer against the contract of {@link
 * io.refloat.storage.SharedStorage}, and know nothing else about it. Every byte follows from its
 * name, so any reader can tell right bytes from wrong without a copy of them.
 */
package io.refloat.drill.storage.workload;
