package org.quorate.cli;

import picocli.CommandLine.Command;

@Command(name = "coercion")
final class CoercionCommand {}
