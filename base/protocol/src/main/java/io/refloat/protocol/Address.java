package io.refloat.protocol;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Where a node listens. Port 0 asks for any free port. */
public record Address(String host, int port) {
  private static final int HTTP_PORT_OFFSET = 1_000;

  public Address {
    if (host.isEmpty() || host.contains("@") || port < 0 || port > 65_535) {
      throw new IllegalArgumentException("not a valid HOST:PORT: '" + host + ":" + port + "'");
    }
  }

  /** Parses {@code HOST:PORT}. */
  public static Address parse(String text) {
    int colon = text.lastIndexOf(':');
    try {
      return new Address(
          text.substring(0, Math.max(colon, 0)), Integer.parseInt(text.substring(colon + 1)));
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException("not a valid HOST:PORT: '" + text + "'", e);
    }
  }

  /** Parses {@code HOST:PORT,HOST:PORT,...}. */
  public static List<Address> parseAll(String text) {
    return Arrays.stream(text.split(",", -1)).map(String::strip).map(Address::parse).toList();
  }

  /** Where the node at this address serves HTTP. It is a rule so that nobody has to be told. */
  public Optional<Address> http() {
    int http = port == 0 ? 0 : port + HTTP_PORT_OFFSET;
    return http > 65_535 ? Optional.empty() : Optional.of(new Address(host, http));
  }

  @Override
  public String toString() {
    return host + ":" + port;
  }

  /** Spelled out, since each request asks, and the quick compiler makes a record's own slow. */
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Address it && port == it.port && host.equals(it.host);
  }

  @Override
  public int hashCode() {
    return 31 * host.hashCode() + port;
  }
}
