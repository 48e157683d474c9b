/** Files that people type. */
package io.refloat.protocol.text;
