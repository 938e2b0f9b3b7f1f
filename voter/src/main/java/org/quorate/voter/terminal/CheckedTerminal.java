package org.quorate.voter.terminal;

import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.quorate.group.Point;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.roll.DisclosureKey;
import org.quorate.voter.casting.HeldSession;
import org.quorate.voter.casting.Visit;

/** "Check this device", at the terminal that is being checked. */
final class CheckedTerminal {
  private final Dialogue dialogue;
  private final String checker;
  private final UnaryOperator<String> showLink;
  private volatile CompletableFuture<HeldSession> next = new CompletableFuture<>();

  CheckedTerminal(Definition definition, Dialogue dialogue, UnaryOperator<String> showLink) {
    this.dialogue = dialogue;
    this.showLink = showLink;
    checker = TerminalChecker.address(definition);
  }

  /** Shows her marks to test or cast, until the visit has its ballot or needs none. */
  void run(Visit visit, int member, boolean[] answers, GatheredEvidence evidence)
      throws IOException, InterruptedException {
    dialogue.say("On a second device, open the checker at the address in your letter or mail.");
    Consumer<HeldSession> listener = held -> next.complete(held);
    visit.check(answers, listener);
    while (evidence.await(CompletableFuture.anyOf(visit.prepared(), next)).orElse(null)
        instanceof HeldSession held) {
      next = new CompletableFuture<>();
      Point mark = held.session().mark();
      show(new CheckLink.Mark(mark, member));
      if (!Dialogue.choosesTest(
          dialogue::ask, "Once the second device has that, and has asked you:")) {
        var _ = visit.seal(answers);
        continue;
      }
      test(held, mark, evidence);
      visit.check(answers, listener);
    }
  }

  /** A sealer that her request did not reach still has the session, so she may ask again. */
  private void test(HeldSession held, Point mark, GatheredEvidence evidence)
      throws IOException, InterruptedException {
    String prompt = "Nothing is cast yet. Press Enter for a new mark";
    do {
      Optional<byte[]> disclosure = evidence.await(held.test()).flatMap(given -> given);
      if (disclosure.isPresent()) {
        disclose(mark, disclosure.get());
        var _ = dialogue.ask(prompt + ". ");
        return;
      }
      dialogue.say(
          "A server did not answer. If that lasts, the test has failed: use another device if you can.");
    } while (dialogue
        .ask(prompt + ", or type test to try again: ")
        .strip()
        .equalsIgnoreCase("test"));
  }

  private void disclose(Point mark, byte[] disclosure) {
    DisclosureKey key = DisclosureKey.draw();
    show(new CheckLink.Disclosure(key.encrypt(mark, disclosure)));
    dialogue.say("Then type this key on the second device: " + key.typed());
  }

  private void show(CheckLink link) {
    dialogue.say(showLink.apply(checker + link.fragment()));
  }
}
