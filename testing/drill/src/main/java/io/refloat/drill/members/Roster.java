package io.refloat.drill.members;

import io.refloat.protocol.Address;
import java.util.List;

/**
 * Where the members of a team listen, and which of them this one is.
 *
 * @param addresses in the same order for every member; none for a member that works alone
 * @param onEveryInterface whether to listen on more than this member's own address
 */
public record Roster(List<Address> addresses, int member, boolean onEveryInterface) {
  public Roster {
    addresses = List.copyOf(addresses);
    int size = Math.max(addresses.size(), 1);
    if (member < 0 || member >= size) {
      throw new IllegalArgumentException(
          "the members are numbered from 0 to " + (size - 1) + ", so there is none " + member);
    }
    if (addresses.stream().distinct().count() < addresses.size()) {
      throw new IllegalArgumentException("two members have the same address");
    }
  }

  public static boolean areOfOneMachine(List<Address> addresses) {
    return addresses.stream().map(Address::host).distinct().count() <= 1;
  }

  Address listenOn() {
    Address own = addresses.get(member);
    return onEveryInterface ? new Address("0.0.0.0", own.port()) : own;
  }

  String nameOf(int other) {
    return "member " + other + " (" + addresses.get(other) + ")";
  }
}
