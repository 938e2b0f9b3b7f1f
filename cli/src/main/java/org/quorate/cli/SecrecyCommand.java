package org.quorate.cli;

import picocli.CommandLine.Command;

@Command(name = "secrecy")
final class SecrecyCommand {}
