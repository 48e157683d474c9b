package io.refloat.cli.frame;

import io.refloat.protocol.security.AccessRole;
import io.refloat.protocol.security.ProcessCredentials;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/**
 * A command that does something, as opposed to one that only groups others. Its {@code @Command}
 * gives an example as its {@code footer}, one to a line.
 */
public abstract class Subcommand implements Callable<Integer> {
  private static final String VARIABLE = "REFLOAT_CLUSTER";

  @Spec private CommandSpec spec;

  /** Does the work. The message of an exception is the one line that the user sees. */
  protected abstract void run() throws Exception;

  /** Called if {@link #run} has failed, before the reason is printed. */
  protected void failed() {}

  /** Where everything is printed. */
  protected final Output output() {
    return shared().output;
  }

  /** The cluster that the user named. */
  protected final ClusterLocation cluster() {
    if (clusterText().isEmpty()) {
      String source = clusterIsOnCommandLine() ? "--cluster" : VARIABLE;
      throw new CommandFailure(source + " is empty; give a folder or addresses, or leave it out");
    }
    return ClusterLocation.parse(clusterText());
  }

  private String clusterText() {
    return Objects.requireNonNullElse(
        shared().cluster, System.getenv().getOrDefault(VARIABLE, ".refloat"));
  }

  /** Whether the user named the cluster in this very command. */
  protected final boolean clusterIsOnCommandLine() {
    return shared().cluster != null;
  }

  /** The folder that {@code --tls-dir} names. */
  protected final Optional<Path> givenCredentials() {
    return Optional.ofNullable(shared().tlsDir);
  }

  /** The folder to use without that option, or nothing for no TLS. */
  protected Optional<Path> usualCredentials() {
    return clusterText().isEmpty()
        ? ProcessCredentials.folder()
        : cluster().credentials(AccessRole.ADMIN);
  }

  /** To end the news that nobody answers, which is all that a node tells a stranger. */
  protected static String tlsHint() {
    return ProcessCredentials.folder()
        .map(folder -> "; is the certificate in " + folder + " of that cluster?")
        .orElse("; if the cluster uses TLS, give --tls-dir");
  }

  @Override
  public final Integer call() throws Exception {
    // Put back for a process that runs many commands.
    Optional<Path> before = ProcessCredentials.folder();
    ProcessCredentials.use(givenCredentials().or(this::usualCredentials));
    try {
      run();
    } catch (Exception e) {
      failed();
      throw e;
    } finally {
      ProcessCredentials.use(before);
    }
    output().success();
    return 0;
  }

  private SharedOptions shared() {
    CommandSpec mixin = Objects.requireNonNull(spec.root().mixins().get(SharedOptions.NAME));
    return (SharedOptions) mixin.userObject();
  }
}
