package org.quorate.cli;

import picocli.CommandLine.Command;

@Command(name = "receipt")
final class ReceiptCommand {}
