/**
 * The life of one call: its request is checked, it gets a thread, and all that it holds is counted.
 */
package io.refloat.gateway.calls;
