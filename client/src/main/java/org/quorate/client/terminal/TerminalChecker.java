package org.quorate.client.terminal;

import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.quorate.base.Futures;
import org.quorate.client.member.Verdict;
import org.quorate.client.terminal.CheckLink.Disclosure;
import org.quorate.client.terminal.CheckLink.Mark;
import org.quorate.group.Entropy;
import org.quorate.group.Point;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.escrow.DeviceMark;
import org.quorate.protocol.escrow.EscrowBallot;
import org.quorate.protocol.roll.Credential;
import org.quorate.protocol.roll.DisclosureKey;

/** The second device of "Check this device", at a terminal. */
public record TerminalChecker(
    Manifest manifest,
    IntFunction<CompletableFuture<Optional<Verdict>>> lookUp,
    Dialogue dialogue) {
  private static final Duration BOARD_PATIENCE = Duration.ofMinutes(2);

  static String address(Definition definition) {
    return definition
        .deviceChecker()
        .orElseThrow(
            () -> new IllegalArgumentException("this election does not have the device check"));
  }

  /** Takes marks until one is cast. Throws if the check fails. */
  public void run() throws IOException, InterruptedException {
    var _ = address(manifest.definition());
    int member = askIndex();
    for (Mark mark = askMark(member); mark != null; mark = settle(member, mark.point())) {
      while (member != mark.claimed()) {
        dialogue.say(
            "That mark is for another code than the one that you typed. If you had the characters"
                + " right, the check has failed: do not vote on that device.");
        member = askIndex();
      }
    }
  }

  private int askIndex() throws IOException {
    return Credential.indexOf(
        manifest, dialogue.ask("The first 7 characters of your code, from your letter or mail: "));
  }

  /** Sees the mark tested or cast. Gives the next mark, if there is one. */
  private @Nullable Mark settle(int member, Point mark) throws IOException, InterruptedException {
    boolean tests = dialogue.choosesTest("Toss a coin, and then tell the first device too:");
    while (true) {
      String typed =
          dialogue.ask(
              tests
                  ? "The link with #disclosure from the first device: "
                  : "Press Enter once the first device shows its receipt. ");
      switch (read(typed, member).orElse(null)) {
        case Mark next when !next.point().equals(mark) -> {
          requireHerOwnDoing("the last mark was neither tested nor cast");
          return next;
        }
        case Disclosure(byte[] encrypted) when tests -> {
          showAnswers(member, mark, decrypt(mark, encrypted));
          return askMark(member);
        }
        case Disclosure _ -> throw failure("that link is from a test that you had not chosen");
        case null, default -> {
          if (!tests && typed.isBlank()) {
            find(member, mark);
            return null;
          }
        }
      }
    }
  }

  /** A device escapes a test by dropping its mark. Only she knows whose doing that was. */
  private void requireHerOwnDoing(String what) throws IOException {
    String question =
        "That is a new mark. Did you go back by your own choice, and not because the first device"
            + " led you to? Type yes or no: ";
    if (!dialogue.ask(question).strip().equalsIgnoreCase("yes")) {
      throw failure(what);
    }
  }

  private void showAnswers(int member, Point mark, byte[] disclosure) {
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

  private void find(int member, Point mark) throws IOException, InterruptedException {
    Verdict verdict = Futures.awaitIo(lookUp.apply(member), BOARD_PATIENCE).orElse(null);
    if (verdict instanceof Verdict.Closed) {
      throw new IllegalStateException("voting has closed, with no ballot for your code");
    }
    if (!(verdict instanceof Verdict.AlreadyVoted logged)) {
      throw failure("the board has no ballot for your code");
    }
    if (!DeviceMark.of(manifest, EscrowBallot.decode(manifest.parameters(), logged.ballot()))
        .equals(mark)) {
      throw new IllegalStateException(
          "the board has another ballot for your code. If you chose to go back before you cast, that"
              + " made a new ballot, which was not checked. Otherwise the check has failed");
    }
  }

  private byte[] decrypt(Point mark, byte[] encrypted) throws IOException {
    while (true) {
      var opened =
          new DisclosureKey(dialogue.ask("The key that the first device shows with it: "))
              .decrypt(mark, encrypted);
      if (opened.isPresent()) {
        return opened.get();
      }
      dialogue.say(
          "That key does not fit. If it is just as shown, the check has failed: do not vote on that device.");
    }
  }

  private Mark askMark(int member) throws IOException {
    while (true) {
      String typed = dialogue.ask("The link with #mark from the first device: ");
      if (read(typed, member).orElse(null) instanceof Mark mark) {
        return mark;
      }
    }
  }

  private Optional<CheckLink> read(String typed, int member) {
    Optional<CheckLink> link =
        CheckLink.read(typed, manifest.parameters().shape(member).layout().answers());
    if (link.isEmpty() && !typed.isBlank()) {
      dialogue.say("That is not a whole link. Copy all of it.");
    }
    return link;
  }

  private static IllegalStateException failure(String why) {
    return new IllegalStateException("the check has failed: " + why);
  }
}
