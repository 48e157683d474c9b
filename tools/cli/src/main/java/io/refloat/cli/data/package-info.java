/** Commands that read and write cells. */
package io.refloat.cli.data;
