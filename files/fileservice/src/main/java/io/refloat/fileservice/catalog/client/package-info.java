/** How everyone else reaches the catalog: by finding its leader, and never another catalog's. */
package io.refloat.fileservice.catalog.client;
