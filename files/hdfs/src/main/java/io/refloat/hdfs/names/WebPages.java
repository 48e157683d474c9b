package io.refloat.hdfs.names;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.web.URLConnectionFactory;
import org.apache.hadoop.security.UserGroupInformation;
import org.apache.hadoop.security.authentication.client.AuthenticationException;

/** Reads what Hadoop's daemons tell only at their web ports. */
public final class WebPages {
  private static final int TIMEOUT_MILLIS = 3_000;
  private static final int MOST_BYTES = 256 << 10;

  private WebPages() {}

  public static String fetch(URI page, Configuration configuration) throws IOException {
    var connections =
        URLConnectionFactory.newDefaultURLConnectionFactory(
            TIMEOUT_MILLIS, TIMEOUT_MILLIS, configuration);
    try (InputStream in =
        connections
            .openConnection(page.toURL(), UserGroupInformation.isSecurityEnabled())
            .getInputStream()) {
      return new String(in.readNBytes(MOST_BYTES), UTF_8);
    } catch (AuthenticationException e) {
      throw new IOException(e);
    } finally {
      connections.destroy();
    }
  }
}
