package org.quorate.voter.terminal;

import java.io.BufferedReader;
import java.io.Console;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintWriter;
import java.nio.charset.Charset;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.quorate.election.SafeText;
import org.quorate.protocol.Credential;
import org.quorate.protocol.Manifest;

/** Asks a member for her code and her answers. Prompts go to standard error. */
public final class Dialogue {
  private final BufferedReader in;
  private final PrintWriter prompts;
  private final @Nullable Console console;

  public Dialogue(BufferedReader in, PrintWriter prompts, @Nullable Console console) {
    this.in = in;
    this.prompts = prompts;
    this.console = console;
  }

  /** On this process's standard input. At a terminal the code is not echoed. */
  public static Dialogue standard(PrintWriter prompts) {

    return new Dialogue(
        new BufferedReader(new InputStreamReader(System.in, Charset.defaultCharset())),
        prompts,
        Optional.ofNullable(System.console()).filter(Console::isTerminal).orElse(null));
  }

  /** Reads answers such as {@code yes,no,y,n} or {@code 1010}. */
  public static boolean[] parseAnswers(String text, int questions) {
    String list = text.strip();
    String[] words = list.matches("[01ynYN]+") ? list.split("") : list.split("[,\\s]+", -1);
    if (words.length != questions) {
      throw new IllegalArgumentException(
          "the election has %d questions, but %d answers were given; answer each, as in yes,no,yes"
              .formatted(questions, words.length));
    }
    boolean[] answers = new boolean[questions];
    for (int q = 0; q < questions; q++) {
      int number = q + 1;
      answers[q] =
          yesOrNo(words[q])
              .orElseThrow(
                  () -> new IllegalArgumentException("answer " + number + " is not yes or no"));
    }
    return answers;
  }

  void say(String line) {
    prompts.println(line);
    prompts.flush();
  }

  /** At a terminal she may try again after a slip; otherwise it is an error. */
  Credential askCode(Manifest manifest) throws IOException {
    if (console == null) {
      return Credential.parse(manifest, Pasted.code(ask("Your voting code: ")));
    }
    while (true) {
      char[] typed = console.readPassword("Your voting code (it will not be shown): ");
      if (typed == null) {
        throw endOfInput();
      }
      try {
        return Credential.parse(manifest, Pasted.code(new String(typed)));
      } catch (IllegalArgumentException mistyped) {
        say(String.valueOf(mistyped.getMessage()));
      }
    }
  }

  /** Asks every question, and all of them again until she confirms the review. */
  boolean[] askAnswers(List<String> questions) throws IOException {
    boolean[] answers = new boolean[questions.size()];
    do {
      for (int q = 0; q < answers.length; q++) {
        answers[q] =
            askYesOrNo("%n%d. %s%n  ".formatted(q + 1, SafeText.blanked(questions.get(q))));
      }
      say("%nYour answers:".formatted());
      for (int q = 0; q < answers.length; q++) {
        say(
            "%3d. %-3s  %s"
                .formatted(q + 1, answers[q] ? "yes" : "no", SafeText.blanked(questions.get(q))));
      }
    } while (!askYesOrNo("%nCast this ballot? It cannot be changed afterwards.".formatted()));
    return answers;
  }

  private boolean askYesOrNo(String question) throws IOException {
    Optional<Boolean> answer = yesOrNo(ask(question + " [yes/no] "));
    while (answer.isEmpty()) {
      answer = yesOrNo(ask("Please type yes or no: "));
    }
    return answer.get();
  }

  private String ask(String prompt) throws IOException {
    prompts.print(prompt);
    prompts.flush();
    String line = in.readLine();
    if (line == null) {
      throw endOfInput();
    }
    return line;
  }

  private static IOException endOfInput() {
    return new IOException(
        "the input ended, and no ballot was cast; in a script, use --code-file and --answers");
  }

  private static Optional<Boolean> yesOrNo(String word) {
    return switch (word.strip().toLowerCase(Locale.ROOT)) {
      case "yes", "y", "1" -> Optional.of(true);
      case "no", "n", "0" -> Optional.of(false);
      default -> Optional.empty();
    };
  }
}
