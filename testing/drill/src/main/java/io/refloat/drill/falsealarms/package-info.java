/**
 * Troubles that look like a death and are none. {@code FalseAlarm} lists them, {@code
 * AlarmInjector} causes them, and {@code AlarmCaseDrill} judges one.
 */
package io.refloat.drill.falsealarms;
