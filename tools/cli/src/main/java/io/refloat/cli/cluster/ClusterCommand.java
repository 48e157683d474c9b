package io.refloat.cli.cluster;

import picocli.CommandLine.Command;

/** {@code refloat cluster}. */
@Command(
    name = "cluster",
    description = "Start and stop a cluster on this machine, with a process for each node.",
    footer = "refloat cluster up",
    subcommands = {UpCommand.class, DownCommand.class, StartCommand.class, RestartCommand.class})
public final class ClusterCommand {}
