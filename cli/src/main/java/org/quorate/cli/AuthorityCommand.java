package org.quorate.cli;

import picocli.CommandLine.Command;

@Command(name = "authority")
final class AuthorityCommand {}
