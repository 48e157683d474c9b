/**
 * The workings of a bulk load: sorting cells on disk, and sending them to servers. Not part of the
 * API.
 */
package io.refloat.client.bulk;
