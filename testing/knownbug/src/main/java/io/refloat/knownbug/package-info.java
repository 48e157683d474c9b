/** The one way to mark a test that shows an open bug: {@link io.refloat.knownbug.KnownBug}. */
package io.refloat.knownbug;
