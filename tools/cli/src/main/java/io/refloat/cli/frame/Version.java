package io.refloat.cli.frame;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Resources;
import io.refloat.protocol.NodeVersions;
import java.io.IOException;
import picocli.CommandLine.IVersionProvider;

/** Answers {@code --version}. A build outlives many commits, so the launcher names the commit. */
public final class Version implements IVersionProvider {
  @Override
  public String[] getVersion() throws IOException {
    String version = Resources.toString(Resources.getResource(Version.class, "version.txt"), UTF_8);
    String commit = NodeVersions.commit();
    return new String[] {"refloat " + version.strip() + " (commit " + commit + ")"};
  }
}
