package org.quorate.cli;

import picocli.CommandLine.Command;

@Command(name = "vote")
final class VoteCommand {}
