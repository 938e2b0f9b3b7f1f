package org.quorate.organiser.registrar;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import org.quorate.client.orders.AmendmentPost;
import org.quorate.client.reading.CredentialStates;
import org.quorate.organiser.DisplayText;
import org.quorate.organiser.registrar.Register.Change;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.entries.Amendment;

/** Posts the changes that an {@link Amender} has begun, and journals what became of each. */
record ChangePoster(HelpDesk desk) {
  /** As many as a replica takes unverified from a new connection. */
  private static final int POSTS_AT_ONCE = 32;

  static String limit(Definition definition) {
    return ("the board lets the registrar take at most %d members off the roll, so that she cannot"
            + " expose the ballots of the rest.")
        .formatted(Amendment.revocationLimit(definition));
  }

  /** Why the log can no longer revoke her code, if it cannot. */
  static Optional<String> bar(Holder holder, CredentialStates states) {
    String who = DisplayText.quoted(holder.id());
    if (holder.hasCode() && states.voted().get(holder.index())) {
      return Optional.of("the code of " + who + " has voted, and that ballot stands.");
    }
    if (holder.hasCode() && states.revoked().get(holder.index())) {
      return Optional.of(
          "the code of "
              + who
              + " was revoked through a newer copy of this secret. Use that copy.");
    }
    return Optional.empty();
  }

  void post(
      Register register,
      List<Change> changes,
      Function<Change, byte[]> entry,
      List<String> refusals)
      throws IOException {
    AtomicBoolean boardIsDown = new AtomicBoolean();
    List<Callable<Boolean>> posts = new ArrayList<>();
    for (Change change : changes) {
      byte[] signed = entry.apply(change);
      posts.add(() -> send(signed, boardIsDown));
    }
    List<Change> logged = new ArrayList<>();
    List<Change> refused = new ArrayList<>();
    List<Change> overLimit = new ArrayList<>();

    try (ExecutorService pool =
        Executors.newFixedThreadPool(POSTS_AT_ONCE, Thread.ofVirtual().factory())) {
      Iterator<Change> each = changes.iterator();
      for (Future<Boolean> answer : pool.invokeAll(posts)) {
        Change change = each.next();
        if (answer.state() == Future.State.SUCCESS) {
          (answer.resultNow() ? logged : refused).add(change);
        } else if (answer.exceptionNow() instanceof AmendmentPost.LimitReached) {
          overLimit.add(change);
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted. Run the same command again.");
    }
    register.logged(logged);
    register.erase(logged.stream().map(change -> change.holder().index()).toList());
    register.refused(refused);
    register.refused(overLimit);
    for (Change change : overLimit) {
      refusals.add(
          "%s keeps her code: %s"
              .formatted(
                  DisplayText.quoted(change.holder().id()),
                  limit(desk.board().manifest().definition())));
    }
    if (logged.size() + refused.size() + overLimit.size() < changes.size()) {
      throw new IOException(
          "the board did not answer in time, and may yet take the change. Run the same command"
              + " again: it finishes this one, and makes no second code.");
    }
    if (!refused.isEmpty()) {
      CredentialStates now = CredentialStates.ask(desk.board(), desk.patience());
      for (Change change : refused) {
        refusals.add(
            bar(change.holder(), now)
                .orElse(
                    "the board refused the change for %s: %s."
                        .formatted(
                            DisplayText.quoted(change.holder().id()),
                            now.closed() ? "the election has closed" : "the roll changed first")));
      }
    }
  }

  private boolean send(byte[] entry, AtomicBoolean boardIsDown) throws IOException {
    if (boardIsDown.get()) {
      throw new IOException("an earlier post got no answer");
    }
    try {
      return new AmendmentPost(desk.board(), entry).send(desk.patience());
    } catch (IOException e) {
      boardIsDown.set(true);
      throw e;
    }
  }
}
