package org.quorate.cli;

import picocli.CommandLine.Command;

@Command(name = "election")
final class ElectionCommand {}
