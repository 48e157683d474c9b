/** Commands that look at and change the group of members that holds the file service's catalog. */
package io.refloat.cli.catalog;
