package org.quorate.cli;

import picocli.CommandLine.Command;

@Command(name = "evidence")
final class EvidenceCommand {}
