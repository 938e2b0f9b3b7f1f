package org.quorate.cli;

import picocli.CommandLine.Command;

@Command(name = "site")
final class SiteCommand {}
