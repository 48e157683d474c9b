/**
 * Stand-ins for storage servers and their data. They keep the contract of control.proto, and notice
 * when the coordinator would make real servers lose an edit or answer side by side.
 */
package io.refloat.coordinator.world;
