/**
 * HBase's {@code Admin}, {@code AsyncAdmin} and region locators. Each call is written once, as a
 * blocking method of one of the {@code Calls} classes, and {@link io.refloat.hbase.admin.Admins}
 * serves both interfaces from those.
 */
@NullMarked
package io.refloat.hbase.admin;

import org.jspecify.annotations.NullMarked;
