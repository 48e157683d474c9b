package io.refloat.environment;

import java.util.regex.Pattern;

/** A rack's full name is {@code ZONE/RACK}, or just {@code RACK} where no zone is given. */
public final class RackNames {
  /** What a full name may be. */
  public static final Pattern VALID = Pattern.compile("\\w[\\w.-]*+(/\\w[\\w.-]*+)?");

  private RackNames() {}

  /** An empty zone stands for none. */
  public static String of(String zone, String rack) {
    return zone.isEmpty() ? rack : zone + "/" + rack;
  }

  /** Empty if it has none. */
  public static String zoneOf(String rack) {
    return rack.substring(0, Math.max(rack.indexOf('/'), 0));
  }
}
