/**
 * Gets and scans. The application's own filter objects run here, on the cells that servers send.
 * Servers only leave out what cannot change a filter's answer.
 */
package io.refloat.hbase.read;
