/** What a checkpoint lists, where that is stored, and how an heir reads it. */
package io.refloat.server.manifest;
