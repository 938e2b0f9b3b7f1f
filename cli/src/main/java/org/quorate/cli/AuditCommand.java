package org.quorate.cli;

import picocli.CommandLine.Command;

@Command(name = "audit")
final class AuditCommand {}
