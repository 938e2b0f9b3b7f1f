package org.quorate.voter.terminal;

import java.io.BufferedReader;
import java.io.Console;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintWriter;
import java.nio.charset.Charset;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.quorate.election.SafeText;
import org.quorate.protocol.definition.AnswerText;
import org.quorate.protocol.definition.BallotLayout;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.definition.QuestionRule;
import org.quorate.protocol.definition.Wording;
import org.quorate.protocol.roll.Credential;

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

  void say(String line) {
    prompts.println(line);
    prompts.flush();
  }

  /** At a terminal she may try again after a slip; otherwise it is an error. */
  Credential askCode(Manifest manifest) throws IOException {
    if (manifest.definition().registrars() < 2) {
      return askCode(manifest, "Your voting code", code -> code);
    }
    Credential first = askCode(manifest, "Either of your two voting codes", code -> code);
    return askCode(manifest, "Your other code", first::and);
  }

  private Credential askCode(Manifest manifest, String prompt, UnaryOperator<Credential> then)
      throws IOException {
    if (console == null) {
      return then.apply(Credential.parse(manifest, Pasted.code(ask(prompt + ": "))));
    }
    while (true) {
      char[] typed = console.readPassword("%s (it will not be shown): ", prompt);
      if (typed == null) {
        throw endOfInput();
      }
      try {
        return then.apply(Credential.parse(manifest, Pasted.code(new String(typed))));
      } catch (IllegalArgumentException mistyped) {
        say(String.valueOf(mistyped.getMessage()));
      }
    }
  }

  /** Asks every question, and all of them again until she confirms the review. */
  boolean[] askAnswers(OwnQuestions own, Wording wording, Consumer<boolean[]> onReview)
      throws IOException {
    List<List<Integer>> boxes = new ArrayList<>();
    BallotLayout layout = own.layout();
    List<QuestionRule> rules = layout.rules();
    do {
      boxes.clear();
      for (int q = 0; q < rules.size(); q++) {
        int place = own.places().get(q);
        say("%n%d. %s".formatted(place + 1, SafeText.blanked(wording.questions().get(place))));
        List<String> options = wording.options().get(place);
        // An option keeps its number, which --answers and the result use too.
        for (int o : own.orders().get(q)) {
          say("%5d) %s".formatted(o + 1, SafeText.blanked(options.get(o))));
        }
        boxes.add(askAnswer("  ", rules.get(q)));
      }
      onReview.accept(layout.mark(boxes));
      say("%nYour answers:".formatted());
      showAnswers(own, wording, boxes);
    } while (askAnswer(
            "%nCast this ballot? It cannot be changed afterwards.".formatted(), QuestionRule.PLAIN)
        .isEmpty());
    return layout.mark(boxes);
  }

  void showAnswers(OwnQuestions own, Wording wording, List<List<Integer>> boxes) {
    for (int q = 0; q < own.layout().rules().size(); q++) {
      String word = AnswerText.word(own.layout().rules().get(q), boxes.get(q));
      int place = own.places().get(q);
      say(
          "%3d. %-3s  %s"
              .formatted(place + 1, word, SafeText.blanked(wording.questions().get(place))));
      List<String> options = wording.options().get(place);
      review(own.layout().rules().get(q), options, boxes.get(q));
    }
  }

  interface Asker {
    String ask(String prompt) throws IOException;
  }

  static boolean choosesTest(Asker her, String when) throws IOException {
    String typed;
    do {
      typed = her.ask(when + " test or cast? ").strip().toLowerCase(Locale.ROOT);
    } while (!typed.equals("test") && !typed.equals("cast"));
    return typed.equals("test");
  }

  /** Her choice among options, by their names. */
  private void review(QuestionRule rule, List<String> options, List<Integer> choice) {
    for (int i = 0; i < choice.size() && rule.hasOptions(); i++) {
      int item = choice.get(i);
      String line =
          switch (rule.method()) {
            case VOTES -> "%8d) %s".formatted(item + 1, options.get(item));
            case SCORE -> "       score %d: %s".formatted(item, options.get(i));
            case BORDA, SCHULZE -> "       rank %d: %s".formatted(i + 1, options.get(item));
          };
      say(SafeText.blanked(line));
    }
  }

  /** Returns the boxes that she marks. A plain yes marks one, and a plain no none. */
  private List<Integer> askAnswer(String question, QuestionRule rule) throws IOException {
    String allowed = AnswerText.allowed(rule);
    String prompt = question + " [" + (rule.abstain() ? allowed : "yes/no") + "] ";
    while (true) {
      String typed = ask(prompt);
      try {
        return AnswerText.boxes(rule, typed);
      } catch (IllegalArgumentException slip) {
        prompt = "Please type " + allowed + ": ";
      }
    }
  }

  String ask(String prompt) throws IOException {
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
}
