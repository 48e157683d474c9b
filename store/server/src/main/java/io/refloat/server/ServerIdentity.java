package io.refloat.server;

import io.refloat.protocol.Address;
import io.refloat.protocol.Limits;
import io.refloat.protocol.TimeWire;

/**
 * Who and where a server is.
 *
 * @param advertised where others reach it; a port of 0 stands for the one that was bound
 */
public record ServerIdentity(String name, String rack, Address listen, Address advertised) {
  public ServerIdentity {
    checkName("server", name);
    checkName("rack", rack);
  }

  /** A server that others reach where it listens. */
  public ServerIdentity(String name, String rack, Address address) {
    this(name, rack, address, address);
  }

  String machine() {
    return TimeWire.machine(advertised.host(), rack);
  }

  Address advertisedWhenBoundTo(Address bound) {
    return advertised.port() == 0 ? new Address(advertised.host(), bound.port()) : advertised;
  }

  private static void checkName(String of, String name) {
    if (name.isEmpty() || name.length() > Limits.MAX_NAME_LENGTH) {
      throw new IllegalArgumentException(
          "a " + of + "'s name has 1 to " + Limits.MAX_NAME_LENGTH + " characters");
    }
  }
}
