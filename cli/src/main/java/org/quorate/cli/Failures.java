package org.quorate.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.util.Objects;
import java.util.regex.Pattern;
import org.quorate.base.Fatal;
import org.quorate.base.Futures;
import picocli.CommandLine;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.UnmatchedArgumentException;

/** Turns a command's failure into one message. Only a bug in Quorate shows a stack trace. */
final class Failures {
  private static final Pattern FILE_CODE =
      Pattern.compile("(sun\\.nio|java\\.io)\\..*(File|fs\\.).*");

  private Failures() {}

  static int report(Exception thrown, CommandLine command, ParseResult parsed) {
    PrintWriter err = command.getErr();
    Throwable cause = unwrap(thrown);
    boolean expected =
        cause instanceof IllegalArgumentException
            || cause instanceof UncheckedIOException
            || cause instanceof IllegalStateException
            || !(cause instanceof RuntimeException || cause instanceof Error);
    err.println("quorate: " + (expected ? describe(cause) : "internal error; please report it:"));
    if (!expected || "debug".equalsIgnoreCase(System.getenv("QUORATE_LOG"))) {
      cause.printStackTrace(err);
    }
    err.flush();
    return runsNode(command) && isFromDisk(cause)
        ? Fatal.EXIT_STATUS
        : CommandLine.ExitCode.SOFTWARE;
  }

  private static boolean runsNode(CommandLine command) {
    return command.getCommandSpec().mixins().values().stream()
        .anyMatch(mixin -> mixin.userObject() instanceof NodeOptions);
  }

  /**
   * Java hides the error's number, and its words depend on the locale. But a wrong path or mode has
   * a class of its own, so a plain one from the JDK's own file code is the disk's.
   */
  private static boolean isFromDisk(Throwable failure) {
    Throwable root = failure;
    while (root.getCause() != null) {
      root = root.getCause();
    }
    return (root.getClass() == IOException.class || root.getClass() == FileSystemException.class)
        && root.getStackTrace().length > 0
        && FILE_CODE.matcher(root.getStackTrace()[0].getClassName()).matches();
  }

  static int reportUsage(ParameterException wrong, String[] args) {
    CommandLine command = wrong.getCommandLine();
    PrintWriter err = command.getErr();
    err.println("quorate: " + wrong.getMessage());
    if (!UnmatchedArgumentException.printSuggestions(wrong, err)) {
      if (command.getSubcommands().isEmpty()) {
        err.printf("See `%s --help`.%n", command.getCommandSpec().qualifiedName());
      } else {
        command.usage(err);
      }
    }
    err.flush();
    return CommandLine.ExitCode.USAGE;
  }

  private static Throwable unwrap(Throwable thrown) {
    Throwable cause = Futures.cause(thrown);
    return cause instanceof UncheckedIOException io
            && String.valueOf(io.getCause()).equals(io.getMessage())
        ? Objects.requireNonNullElse(io.getCause(), io)
        : cause;
  }

  static String describe(Throwable cause) {
    // The JDK's file exceptions carry a path and leave the reason to their class.
    if (cause instanceof FileSystemException file && file.getReason() == null) {
      return file.getFile()
          + switch (file) {
            case NoSuchFileException _ -> " does not exist. Check the path.";
            case AccessDeniedException _ -> ": permission denied. Check its owner and mode.";
            case FileAlreadyExistsException _ -> " exists already. Choose another name.";
            case NotDirectoryException _ -> " is not a folder.";
            default -> ": " + file.getClass().getSimpleName();
          };
    }
    return Objects.requireNonNullElse(cause.getMessage(), cause.toString());
  }
}
