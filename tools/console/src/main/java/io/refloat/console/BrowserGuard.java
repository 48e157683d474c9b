package io.refloat.console;

import com.google.common.net.HostAndPort;
import com.google.common.net.InetAddresses;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpResponseStatus;

/**
 * Keeps other web pages from using an operator's browser, which reaches loopback and shows its
 * certificate on behalf of any page that asks.
 *
 * @param ownHost the name under which this coordinator is advertised
 */
record BrowserGuard(String ownHost) {
  /** Another origin cannot send a header like this without a CORS preflight, which we refuse. */
  static final String OWN_PAGE_HEADER = "x-refloat-console";

  /**
   * Only our own files may run, and no string can become markup. It may connect anywhere because it
   * must find out which other coordinator lives, and those may start after the page was loaded.
   */
  private static final String CONTENT_SECURITY_POLICY =
      "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src *;"
          + " base-uri 'none'; form-action 'none'; frame-ancestors 'none';"
          + " require-trusted-types-for 'script'; trusted-types 'none'";

  /**
   * Against DNS rebinding, in which a foreign name is made to point here, so that the browser takes
   * us for that page's own origin. With TLS the browser checks the name against our certificate.
   */
  void requireOwnHost(HttpHeaders request, boolean tls) {
    if (!tls && !isOwn(request.get(HttpHeaderNames.HOST, ""))) {
      throw forbidden(
          "without TLS the console answers only as %s, as localhost, or at an IP address"
              .formatted(ownHost));
    }
  }

  /** A browser says who began each request. Other programs send nothing, and are let through. */
  static void requireNoForeignPage(HttpHeaders request) {
    String site = request.get("sec-fetch-site", "none");
    if (!site.equals("same-origin") && !site.equals("none")) {
      throw forbidden("another site's page may not use the console");
    }
  }

  /** Against cross-site request forgery. Either of the two checks would do in today's browsers. */
  static void requireOwnPage(HttpHeaders request, boolean tls) {
    String origin = (tls ? "https://" : "http://") + request.get(HttpHeaderNames.HOST, "");
    if (!request.contains(OWN_PAGE_HEADER) || !origin.equals(request.get(HttpHeaderNames.ORIGIN))) {
      throw forbidden("only the console's own page may change anything");
    }
  }

  static void protect(HttpHeaders response) {
    response
        .set(HttpHeaderNames.CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY)
        .set(HttpHeaderNames.X_FRAME_OPTIONS, "DENY")
        .set(HttpHeaderNames.CACHE_CONTROL, "no-store")
        .set("x-content-type-options", "nosniff")
        .set("cross-origin-resource-policy", "same-origin")
        .set("cross-origin-opener-policy", "same-origin");
  }

  private boolean isOwn(String hostAndPort) {
    try {
      String host = HostAndPort.fromString(hostAndPort).getHost();
      return host.equalsIgnoreCase(ownHost)
          || host.equalsIgnoreCase("localhost")
          || InetAddresses.isInetAddress(host);
    } catch (IllegalArgumentException e) {
      return false;
    }
  }

  private static HttpFailure forbidden(String why) {
    return new HttpFailure(HttpResponseStatus.FORBIDDEN, why);
  }
}
