package org.quorate.cli;

import picocli.CommandLine.Command;

@Command(name = "drill")
final class DrillCommand {}
