package org.quorate.voter.terminal;

import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.quorate.base.Futures;
import org.quorate.group.Entropy;
import org.quorate.group.Point;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.escrow.DeviceMark;
import org.quorate.protocol.escrow.EscrowBallot;
import org.quorate.protocol.roll.Credential;
import org.quorate.protocol.roll.DisclosureKey;
import org.quorate.voter.terminal.CheckLink.Disclosure;
import org.quorate.voter.terminal.CheckLink.Mark;
import org.quorate.voter.visit.Verdict;

/** The second device of "Check this device", at a terminal. */
public final class TerminalChecker {
  private static final Duration BOARD_PATIENCE = Duration.ofMinutes(2);

  private final Manifest manifest;
  private final IntFunction<CompletableFuture<Optional<Verdict>>> lookUp;
  private final Dialogue dialogue;
  private int member;

  /** The mark that is neither opened nor found yet. */
  private @Nullable Point unsettled;

  private boolean awaitsDisclosure;

  /** She may paste it twice. */
  private byte[] lastDisclosure = {};

  public TerminalChecker(
      Manifest manifest,
      IntFunction<CompletableFuture<Optional<Verdict>>> lookUp,
      Dialogue dialogue) {
    this.manifest = manifest;
    this.lookUp = lookUp;
    this.dialogue = dialogue;
  }

  static String address(Definition definition) {
    return definition
        .deviceChecker()
        .orElseThrow(
            () -> new IllegalArgumentException("this election does not have the device check"));
  }

  /** Takes marks until one is cast. Throws if the check fails. */
  public void run() throws IOException, InterruptedException {
    var _ = address(manifest.definition());
    member = askIndex();
    while (true) {
      Mark mark = askLink(Mark.class, "#mark");
      unsettled = mark.point();
      while (member != mark.claimed()) {
        dialogue.say(
            "That mark is for another code than the one that you typed. If you had the characters"
                + " right, the check has failed: do not vote on that device.");
        member = askIndex();
      }
      if (!seeTested(mark.point())) {
        find(mark.point());
        return;
      }
    }
  }

  private int askIndex() throws IOException {
    return Credential.indexOf(
        manifest, dialogue.ask("The first 7 characters of your code, from your letter or mail: "));
  }

  /**
   * False once she says that it is cast. She can turn a cast into a test, but never the reverse.
   */
  private boolean seeTested(Point mark) throws IOException {
    awaitsDisclosure =
        Dialogue.choosesTest(this::ask, "Toss a coin, and then tell the first device too:");
    while (!awaitsDisclosure) {
      String typed =
          ask("Press Enter once the first device shows its receipt, or type test instead: ");
      if (typed.isBlank()) {
        return false;
      }
      awaitsDisclosure = typed.strip().equalsIgnoreCase("test");
    }
    lastDisclosure = askLink(Disclosure.class, "#disclosure").encrypted();
    awaitsDisclosure = false;
    showAnswers(mark, decrypt(mark, lastDisclosure));
    unsettled = null;
    return true;
  }

  private void showAnswers(Point mark, byte[] disclosure) {
    OwnQuestions own = OwnQuestions.of(manifest, member, Entropy.secure());
    boolean[] answers = DeviceMark.open(manifest.parameters().shape(member), mark, disclosure);
    dialogue.say("These answers were sealed. If they are not yours, do not vote on that device.");
    dialogue.showAnswers(
        own,
        manifest.definition().wordings().getFirst(),
        IntStream.range(0, own.places().size())
            .mapToObj(q -> own.layout().marked(answers, q))
            .toList());
  }

  private void find(Point mark) throws IOException, InterruptedException {
    Verdict verdict = Futures.awaitIo(lookUp.apply(member), BOARD_PATIENCE).orElse(null);
    if (verdict instanceof Verdict.Closed) {
      throw new IllegalStateException("voting has closed, with no ballot for your code");
    }
    if (verdict instanceof Verdict.Revoked revoked) {
      throw new IllegalStateException(
          revoked.replaced()
              ? "your code was replaced, and no ballot was cast with it. Use the newer one"
              : "your code was withdrawn, and no ballot was cast with it");
    }
    if (!(verdict instanceof Verdict.AlreadyVoted logged)) {
      throw failure("the board has no ballot for your code");
    }
    if (!DeviceMark.of(manifest, EscrowBallot.decode(manifest.parameters(), logged.ballot()))
        .equals(mark)) {
      throw failure("the board has another ballot for your code");
    }
  }

  private byte[] decrypt(Point mark, byte[] encrypted) throws IOException {
    while (true) {
      var opened =
          new DisclosureKey(ask("The key that the first device shows with it: "))
              .decrypt(mark, encrypted);
      if (opened.isPresent()) {
        return opened.get();
      }
      dialogue.say(
          "That key does not fit. If it is just as shown, the check has failed: do not vote on that device.");
    }
  }

  private <L extends CheckLink> L askLink(Class<L> kind, String name) throws IOException {
    while (true) {
      String typed = ask("The link with " + name + " from the first device: ");
      Optional<CheckLink> link = read(typed);
      if (link.filter(kind::isInstance).isPresent()) {
        return kind.cast(link.orElseThrow());
      } else if (link.isEmpty() && !typed.isBlank()) {
        dialogue.say("That is not a whole link. Copy all of it.");
      }
    }
  }

  /** A link out of turn fails the check, at whichever prompt she gives it. */
  private String ask(String prompt) throws IOException {
    String typed = dialogue.ask(prompt);
    return switch (read(typed).orElse(null)) {
      case Mark next when unsettled != null && !next.point().equals(unsettled) ->
          throw failure("the last mark was neither tested nor cast");
      case Disclosure(byte[] encrypted)
          when !awaitsDisclosure && !Arrays.equals(encrypted, lastDisclosure) ->
          throw failure("that link is from a test that you had not chosen");
      case null, default -> typed;
    };
  }

  private Optional<CheckLink> read(String typed) {
    return CheckLink.read(typed, manifest.parameters().shape(member).layout().answers());
  }

  private static IllegalStateException failure(String why) {
    return new IllegalStateException("the check has failed: " + why);
  }
}
