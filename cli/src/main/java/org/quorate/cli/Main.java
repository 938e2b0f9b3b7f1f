package org.quorate.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.PrintStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.ServiceLoader;
import org.quorate.net.Release;
import picocli.CommandLine;
import picocli.CommandLine.Command;

/** The entry point. Exits with 0 on success, 1 on a failure and 2 on a wrong command line. */
@Command(
    name = "quorate",
    mixinStandardHelpOptions = true,
    version = "quorate " + Release.NUMBER,
    scope = CommandLine.ScopeType.INHERIT)
public final class Main {
  private static final List<Class<?>> COMMANDS =
      List.of(
          KeysCommand.class,
          ElectionCommand.class,
          RollCommand.class,
          MailCommand.class,
          DeskCommand.class,
          PreviewCommand.class,
          SiteCommand.class,
          HostCommand.class,
          NodeCommand.class,
          AuthorityCommand.class,
          ReplicaCommand.class,
          StatusCommand.class,
          NoticeCommand.class,
          VoteCommand.class,
          CheckDeviceCommand.class,
          ReceiptCommand.class,
          CloseCommand.class,
          PaperCommand.class,
          ResultCommand.class,
          ReportCommand.class,
          AuditCommand.class,
          MirrorCommand.class,
          MonitorCommand.class,
          EvidenceCommand.class);

  private Main() {}

  public static void main(String[] args) {
    StandardError.takeBack();
    // Under LC_ALL=C the JDK would print a question mark for every letter outside ASCII.
    System.setOut(new PrintStream(new FileOutputStream(FileDescriptor.out), true, UTF_8));
    System.setErr(new PrintStream(new FileOutputStream(FileDescriptor.err), true, UTF_8));
    // Some locales have digits of their own, which would get into files, pages and requests.
    Locale.setDefault(Locale.Category.FORMAT, Locale.ROOT);
    configureLogging();
    WebProxy.properties(System.getenv()).forEach(System.getProperties()::putIfAbsent);
    int status = commandLine(args).execute(args);
    if (System.out.checkError()) {
      System.err.println(
          "quorate: could not write its output. The program that reads it has ended, or the disk is full.");
      status = Math.max(status, CommandLine.ExitCode.SOFTWARE);
    }
    System.exit(status);
  }

  /** The parser for these arguments. It loads only the command they name, which starts sooner. */
  public static CommandLine commandLine(String... args) {
    List<Class<?>> all = new ArrayList<>(COMMANDS);
    ServiceLoader.load(MoreCommands.class).forEach(more -> all.addAll(more.commands()));
    List<Class<?>> named =
        all.stream()
            .filter(c -> args.length > 0 && c.getAnnotation(Command.class).name().equals(args[0]))
            .toList();
    CommandLine root = new CommandLine(new Main());
    (named.isEmpty() ? all : named).forEach(root::addSubcommand);
    // Set after the subcommands are added, or they would inherit these texts.
    root.getCommandSpec()
        .usageMessage()
        .description("Secret-ballot elections, run jointly by several organisations.")
        .footer(
            "%nExamples:",
            "  quorate demo               run a small election on this machine",
            "  quorate election --help    the steps that set up a real one");
    return root.setExecutionExceptionHandler(Failures::report)
        .setParameterExceptionHandler(Failures::reportUsage)
        .setExpandAtFiles(false)
        .setCaseInsensitiveEnumValuesAllowed(true);
  }

  public static void configureLogging() {
    String level = System.getenv().getOrDefault("QUORATE_LOG", "info").toLowerCase(Locale.ROOT);
    logSetting("defaultLogLevel", level);
    logSetting("showDateTime", "true");
    logSetting("dateTimeFormat", "yyyy-MM-dd'T'HH:mm:ss.SSSXXX");
    logSetting("showThreadName", "false");
    logSetting("showShortLogName", "true");
    // At debug level these libraries log the bytes of requests, which hold masks.
    for (String library : List.of("io.netty", "io.micrometer")) {
      logSetting("log." + library, "warn");
    }
  }

  private static void logSetting(String name, String value) {
    System.getProperties().putIfAbsent("org.slf4j.simpleLogger." + name, value);
  }
}
