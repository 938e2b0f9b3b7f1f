package org.quorate.organiser.registrar;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.quorate.client.orders.AmendmentPost;
import org.quorate.client.reading.BoardQuery;
import org.quorate.client.reading.CredentialStates;
import org.quorate.organiser.DisplayText;
import org.quorate.organiser.members.Banding;
import org.quorate.organiser.registrar.Register.Change;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.entries.Amendment;

/** Posts the changes that an {@link Amender} has begun, and journals what became of each. */
record ChangePoster(HelpDesk desk) {
  /** As many as a replica takes unverified from a new connection. */
  static final int POSTS_AT_ONCE = 32;

  /** The deadline has ended a post, or has come before it. */
  private static final class TooLate extends Exception {
    final boolean wasPosted;

    TooLate(boolean wasPosted) {
      this.wasPosted = wasPosted;
    }
  }

  static String limit(Definition definition) {
    return ("the board lets the registrar take at most %d members off the roll, so that she cannot"
            + " expose the ballots of the rest.")
        .formatted(Amendment.revocationLimit(definition));
  }

  private String limitFor(Holder member) {
    Definition definition = desk.board().manifest().definition();
    int section = Banding.of(definition).sectionAt(member.index());
    return limit(definition)
        + (definition.sections().sections().size() == 1
            ? ""
            : " At most %2$d may be revoked in the section %1$s, or moved out of it."
                .formatted(
                    DisplayText.quoted(definition.sections().name(section)),
                    Amendment.revocationLimit(definition, section)));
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

  /** Records what the board shows of the changes that were interrupted, or left to another. */
  void settle(Register register, CredentialStates states) throws IOException {
    if (!states.closed()) {
      keep(
          register,
          states.restoredRound(),
          states.activated(),
          Amendment::activate,
          spare -> () -> desk.board().activation(spare, desk.patience()));
      keep(
          register,
          states.restoredRound(),
          states.revoked(),
          Amendment::revoke,
          code -> () -> desk.board().revocation(code, desk.patience()));
    }
    List<Change> logged = new ArrayList<>();
    List<Change> refused = new ArrayList<>();
    List<Change> spareTaken = new ArrayList<>();
    for (Change change : register.journal().pending().values()) {
      int revoke = change.holder().index();
      if (change.activate() != Amendment.NONE && states.activated().get(change.activate())) {
        spareTaken.add(change);

      } else if (revoke != Amendment.NONE && states.voted().get(revoke)) {
        refused.add(change);
      }
    }
    Iterator<Change> each = spareTaken.iterator();
    for (Future<Boolean> answer :
        askAll(register, spareTaken.stream().map(change -> isOwn(register, change)).toList())) {
      (shown(answer) ? logged : refused).add(each.next());
    }
    register.logged(logged);
    register.refused(refused);
    new MissedChanges(desk, register, states).follow();
  }

  /** Keeps the entries that these codes are in, unless the register has them. */
  private static void keep(
      Register register,
      long restore,
      BitSet codes,
      Function<Amendment, Integer> codeOf,
      IntFunction<Callable<BoardQuery.Logged>> entryOf)
      throws IOException {
    Set<Integer> kept =
        register.journal().entries().entrySet().stream()
            .filter(one -> one.getValue().isLogged())
            .map(one -> codeOf.apply(one.getKey()))
            .collect(Collectors.toSet());
    List<KeptEntry> entries = new ArrayList<>();
    for (var answer :
        askAll(
            register,
            codes.stream().filter(code -> !kept.contains(code)).mapToObj(entryOf).toList())) {
      entries.add(new KeptEntry(shown(answer).entry(), restore, shown(answer).position()));
    }
    register.keep(entries);
  }

  static <T> T shown(Future<T> answer) throws IOException {
    if (answer.state() != Future.State.SUCCESS) {
      throw new IOException(
          "the board did not show an earlier change in time. Run the same command again.",
          answer.exceptionNow());
    }
    return answer.resultNow();
  }

  private Callable<Boolean> isOwn(Register register, Change change) {
    byte[] own = register.signer.signature(change);
    int registrar = register.signer.number();
    return () ->
        Arrays.equals(
            own,
            Amendment.signatureIn(
                desk.board().activation(change.activate(), desk.patience()).entry(), registrar));
  }

  void post(Register register, List<Change> changes, ChangePlan plan, List<String> refusals)
      throws IOException {
    List<Callable<KeptEntry>> posts = new ArrayList<>();
    for (Change change : changes) {
      byte[] signed = plan.entry(change);
      posts.add(
          () ->
              new KeptEntry(signed, plan.states.restoredRound(), send(change, signed, plan.time)));
    }
    List<Change> logged = new ArrayList<>();
    List<Change> refused = new ArrayList<>();
    List<Change> overLimit = new ArrayList<>();
    List<Change> neverPosted = new ArrayList<>();
    List<Change> cutShort = new ArrayList<>();
    List<KeptEntry> entries = new ArrayList<>();

    Iterator<Change> each = changes.iterator();
    for (Future<KeptEntry> answer : askAll(register, posts)) {
      Change change = each.next();
      if (answer.state() == Future.State.SUCCESS) {
        entries.add(answer.resultNow());
        (answer.resultNow().isLogged() ? logged : refused).add(change);
      } else if (answer.exceptionNow() instanceof AmendmentPost.LimitReached) {
        overLimit.add(change);
      } else if (answer.exceptionNow() instanceof TooLate late) {
        (late.wasPosted || plan.resumes(change) ? cutShort : neverPosted).add(change);
      }
    }
    if (!logged.isEmpty()) {
      register.file.atOnce(
          () -> {
            register.keep(entries.stream().filter(KeptEntry::isLogged).toList());
            register.logged(logged);
          });
    }
    register.erase(logged.stream().map(change -> change.holder().index()).toList());
    register.refused(refused);
    register.refused(overLimit);
    for (Change change : logged) {
      if (change.activate() != Amendment.NONE && !plan.time.left().isPositive()) {
        refusals.add(
            "the board took the change for %s too late: %s"
                .formatted(DisplayText.quoted(change.holder().id()), plan.time.hasPassed()));
      }
    }
    for (Change change : overLimit) {
      refusals.add(
          "%s keeps her code: %s"
              .formatted(DisplayText.quoted(change.holder().id()), limitFor(change.holder())));
    }
    register.refused(neverPosted);
    for (Change change : neverPosted) {
      refusals.add(
          "%s gets no new code, and keeps any that she has: %s"
              .formatted(DisplayText.quoted(change.holder().id()), plan.time.hasPassed()));
    }
    if (Stream.of(logged, refused, overLimit, neverPosted, cutShort).mapToInt(List::size).sum()
        < changes.size()) {
      throw new IOException(
          "the board did not answer in time, and may yet take the change. Run the same command"
              + " again: it finishes this one, and makes no second code.");
    }
    if (!refused.isEmpty() || !cutShort.isEmpty()) {
      CredentialStates now =
          register.file.aside(() -> CredentialStates.ask(desk.board(), desk.patience()));
      settle(register, now);
      for (Change change : cutShort) {
        if (register.journal().pending(change.holder().id()).isPresent()) {
          refusals.add(
              "the board may yet take the change for %s, but %s"
                  .formatted(DisplayText.quoted(change.holder().id()), plan.time.hasPassed()));
        } else if (register.journal().holderOf(change.activate()).isEmpty()) {
          refused.add(change);
        }
      }
      for (Change change : refused) {
        refusals.add(
            bar(change.holder(), now)
                .orElse(
                    "the board refused the change for %s: %s."
                        .formatted(
                            DisplayText.quoted(change.holder().id()),
                            now.closed()
                                ? "the election has closed"
                                : "a copy of this secret changed the roll first")));
      }
    }
  }

  private long send(Change change, byte[] entry, TimeToVote time) throws IOException, TooLate {
    Duration patience = change.activate() == Amendment.NONE ? desk.patience() : time.left();
    if (!patience.isPositive()) {
      throw new TooLate(false);
    }
    try {
      return new AmendmentPost(desk.board(), entry).place(patience);
    } catch (IOException unanswered) {
      if (patience.equals(desk.patience())) {
        throw unanswered;
      }
      throw new TooLate(true);
    }
  }

  static <T> List<Future<T>> askAll(Register register, List<Callable<T>> questions)
      throws IOException {
    return questions.isEmpty() ? List.of() : register.file.aside(() -> askAll(questions));
  }

  /** Asks several questions at a time, and no more once one has gone unanswered. */
  private static <T> List<Future<T>> askAll(List<Callable<T>> questions)
      throws InterruptedIOException {
    AtomicBoolean boardIsDown = new AtomicBoolean();
    try (ExecutorService pool =
        Executors.newFixedThreadPool(POSTS_AT_ONCE, Thread.ofVirtual().factory())) {
      return pool.invokeAll(
          questions.stream()
              .<Callable<T>>map(question -> () -> ask(question, boardIsDown))
              .toList());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted. Run the same command again.");
    }
  }

  private static <T> T ask(Callable<T> question, AtomicBoolean boardIsDown) throws Exception {
    if (boardIsDown.get()) {
      throw new IOException("an earlier question got no answer");
    }
    try {
      return question.call();
    } catch (IOException e) {
      boardIsDown.set(true);
      throw e;
    }
  }
}
