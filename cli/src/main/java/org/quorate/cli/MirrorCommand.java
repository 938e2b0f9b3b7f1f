package org.quorate.cli;

import picocli.CommandLine.Command;

@Command(name = "mirror")
final class MirrorCommand {}
