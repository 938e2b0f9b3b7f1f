package org.quorate.cli;

import picocli.CommandLine.Command;

@Command(name = "roll")
final class RollCommand {}
