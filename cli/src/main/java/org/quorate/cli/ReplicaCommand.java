package org.quorate.cli;

import picocli.CommandLine.Command;

@Command(name = "replica")
final class ReplicaCommand {}
