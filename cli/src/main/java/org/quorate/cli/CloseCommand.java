package org.quorate.cli;

import picocli.CommandLine.Command;

@Command(name = "close")
final class CloseCommand {}
