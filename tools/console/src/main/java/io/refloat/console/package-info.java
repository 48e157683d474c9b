/**
 * The web console. {@link io.refloat.console.Console} serves a few static files, and answers their
 * questions in JSON. It is an ordinary caller of the active coordinator and of the catalog, so a
 * standby serves it just as well. The front end lies among this package's resources exactly as the
 * browser gets it, and starts in {@code app.js}. See journal/decisions/console.md.
 */
package io.refloat.console;
