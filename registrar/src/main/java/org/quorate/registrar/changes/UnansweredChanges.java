package org.quorate.registrar.changes;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.quorate.base.Futures;
import org.quorate.boardclient.reading.BoardQuery;
import org.quorate.boardclient.reading.CredentialStates;
import org.quorate.protocol.entries.Amendment;
import org.quorate.registrar.BoardQuestion;
import org.quorate.registrar.MemberRow;
import org.quorate.registrar.RegisterSession;
import org.quorate.registrar.store.ChangeJournal;
import org.quorate.registrar.store.KeptEntry;
import org.quorate.registrar.store.Register;
import org.quorate.registrar.store.Register.Change;

/**
 * Records what the board shows of the changes whose fate the register has not learned: those that
 * were interrupted or left to the second registrar, and requests that were withdrawn.
 */
public record UnansweredChanges(RegisterSession desk, Register register, CredentialStates states) {
  private static final int QUESTIONS_AT_ONCE = 32;

  public void settle() throws IOException {
    if (!states.closed()) {
      keep(
          states.activated(),
          Amendment::activate,
          spare -> () -> desk.board().activation(spare, desk.patience()));
      keep(
          states.revoked(),
          Amendment::revoke,
          code -> () -> desk.board().revocation(code, desk.patience()));
    }
    settlePending();
    settleWithdrawn();
    settleRevocations();
    // Someone holds each spare that the board has given out, so the file must not.
    BitSet unknown = register.freeSpares();
    unknown.and(states.activated());
    register.erase(unknown.stream().boxed().toList());
  }

  /** Keeps the entries that these codes are in, unless the register has them. */
  private void keep(
      BitSet codes,
      Function<Amendment, Integer> codeOf,
      IntFunction<BoardQuestion<BoardQuery.Logged>> entryOf)
      throws IOException {
    Set<Integer> kept =
        register.journal().entries().entrySet().stream()
            .filter(one -> one.getValue().isLogged())
            .map(one -> codeOf.apply(one.getKey()))
            .collect(Collectors.toSet());
    register.keep(
        askAll(codes.stream().filter(code -> !kept.contains(code)).mapToObj(entryOf).toList())
            .stream()
            .map(one -> new KeptEntry(one.entry(), states.restoredRound(), one.position()))
            .toList());
  }

  private void settlePending() throws IOException {
    List<Change> pending = List.copyOf(register.journal().pending().values());
    List<Change> spareTaken = pending.stream().filter(this::hasLostItsSpare).toList();
    List<Change> logged = takenByTheLog(spareTaken);
    Set<Change> taken = Set.copyOf(logged);
    register.logged(logged);
    register.refused(
        pending.stream()
            .filter(change -> !taken.contains(change))
            .filter(
                change ->
                    hasLostItsSpare(change)
                        || (change.holder().hasCode()
                            && states.voted().get(change.holder().index())))
            .toList());
  }

  private boolean hasLostItsSpare(Change change) {
    return change.activate() != Amendment.NONE && states.activated().get(change.activate());
  }

  /** A withdrawn request's signature stays good, so the second registrar may have posted it. */
  private void settleWithdrawn() throws IOException {
    BitSet free = register.freeSpares();
    List<Change> logged =
        takenByTheLog(
            register.journal().withdrawn().stream()
                .map(ChangeJournal.Withdrawn::change)
                .filter(change -> hasLostItsSpare(change) && free.get(change.activate()))
                .toList());
    for (ChangeJournal.Withdrawn one : register.journal().withdrawn()) {
      MemberRow member = one.change().holder();
      int now = register.find(member.id()).map(MemberRow::index).orElse(Amendment.NONE);
      if (logged.contains(one.change()) && now == member.index()) {
        register.loggedAfterAll(one);
      }
    }
  }

  /** Of changes whose spares the log has activated, those whose own signatures it has. */
  private List<Change> takenByTheLog(List<Change> changes) throws IOException {
    List<BoardQuestion<Boolean>> questions = changes.stream().map(this::isOwn).toList();
    Iterator<Boolean> answers = askAll(questions).iterator();
    return changes.stream().filter(_ -> answers.next()).toList();
  }

  private BoardQuestion<Boolean> isOwn(Change change) {
    byte[] own = register.signer.signature(change);
    int registrar = register.signer.number();
    KeptEntry kept = register.journal().entries().get(change.amendment());
    return () ->
        Arrays.equals(
            own,
            Amendment.signatureIn(
                kept != null && kept.isLogged() && kept.restore() == states.restoredRound()
                    ? kept.entry()
                    : desk.board().activation(change.activate(), desk.patience()).entry(),
                registrar));
  }

  /**
   * A revoked code that no logged change explains was taken off the roll. One answer could show
   * half of a replacement that is being logged, so a second must show no further spare.
   */
  private void settleRevocations() throws IOException {
    if (revocations().isEmpty()) {
      return;
    }
    BitSet further =
        register.file.aside(() -> CredentialStates.ask(desk.board(), desk.patience())).activated();
    further.andNot(states.activated());
    if (!further.isEmpty()) {
      return;
    }
    Set<Change> done = revocations();
    register.logged(register.journal().pending().values().stream().filter(done::contains).toList());
    done = revocations();
    for (ChangeJournal.Withdrawn one : register.journal().withdrawn()) {
      if (done.contains(one.change())) {
        register.loggedAfterAll(one);
      }
    }
  }

  /** The pending or withdrawn revocations of codes that the board shows as revoked. */
  private Set<Change> revocations() {
    ChangeJournal journal = register.journal();
    Set<Integer> replaced =
        journal.loggedInOrder().stream()
            .filter(one -> one.activate() != Amendment.NONE)
            .map(Amendment::revoke)
            .collect(Collectors.toSet());
    return Stream.concat(
            journal.pending().values().stream(),
            journal.withdrawn().stream().map(ChangeJournal.Withdrawn::change))
        .filter(change -> change.activate() == Amendment.NONE)
        .filter(change -> states.revoked().get(change.holder().index()))
        .filter(change -> !replaced.contains(change.holder().index()))
        .collect(Collectors.toSet());
  }

  /** Asks several questions at a time, and no more once one has gone unanswered. */
  private <T> List<T> askAll(List<BoardQuestion<T>> questions) throws IOException {
    if (questions.isEmpty()) {
      return List.of();
    }
    return register.file.aside(
        () -> {
          ExecutorService pool =
              Executors.newFixedThreadPool(QUESTIONS_AT_ONCE, Thread.ofVirtual().factory());
          try {
            List<T> answers = new ArrayList<>();
            // Each has begun by the time that the one before it has ended.
            for (CompletableFuture<T> answer :
                questions.stream().map(one -> one.askIn(pool)).toList()) {
              answers.add(Futures.awaitIo(answer, desk.patience().multipliedBy(2)));
            }
            return answers;
          } catch (IOException | RuntimeException e) {
            throw new IOException(
                "the board did not show an earlier change in time. Run the same command again.", e);
          } finally {
            pool.shutdownNow();
          }
        });
  }
}
