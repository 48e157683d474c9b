package io.refloat.console;

import io.refloat.environment.Timeouts;
import io.refloat.protocol.Address;
import java.util.List;

/**
 * Where a console runs.
 *
 * @param coordinator the name of the coordinator that serves it
 * @param advertised where others reach that coordinator
 * @param catalog the catalog's members; none on HDFS
 */
public record ConsoleSettings(
    String coordinator, Address advertised, List<Address> catalog, Timeouts timeouts) {}
