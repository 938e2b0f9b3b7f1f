package org.quorate.organiser;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import org.quorate.organiser.Register.Change;
import org.quorate.protocol.Amendment;
import org.quorate.protocol.Manifest;
import org.quorate.protocol.MemberKey;
import org.quorate.reader.AmendmentPost;
import org.quorate.reader.CredentialStates;

/**
 * Replaces, adds or revokes members' codes. What a crash at each step leaves, for the same command
 * to finish:
 *
 * <ol>
 *   <li>Check every member against the register and the board. Nothing has changed.
 *   <li>Journal each change with its spare. The next run posts the very same entry.
 *   <li>Post the entries, and journal what became of each. The log applies one whole or not at all.
 *   <li>Hand out the new codes. The next run hands out the same ones.
 *   <li>Erase them.
 * </ol>
 */
public final class Amender {
  /** As many as a replica takes unverified from a new connection. */
  private static final int POSTS_AT_ONCE = 32;

  /** The three commands. */
  public enum Action {
    REPLACE,
    ADD,
    REVOKE;

    static Action of(Change change) {
      if (!change.holder().hasCode()) {
        return ADD;
      }
      return change.activate() == Amendment.NONE ? REVOKE : REPLACE;
    }

    String command() {
      return "`quorate roll " + name().toLowerCase(Locale.ROOT) + "`";
    }
  }

  /** A member's new code. */
  public record NewCode(Holder holder, String code) {}

  /** Gets the new codes to the registrar for good. They are erased when it returns. */
  public interface Delivery {
    void deliver(List<NewCode> codes) throws IOException;
  }

  /**
   * What became of the members.
   *
   * @param refusals a sentence for each one whom the board would not amend
   */
  public record Report(int done, List<String> refusals, long sparesLeft) {}

  private final HelpDesk desk;
  private final Manifest manifest;
  private final Action action;
  private final boolean allowLikeIds;

  /** {@code allowLikeIds} adds a member although an id like hers, as 7 is like 007, has a code. */
  public Amender(HelpDesk desk, Action action, boolean allowLikeIds) {
    this.desk = desk;
    this.manifest = desk.board().manifest();
    this.action = action;
    this.allowLikeIds = allowLikeIds;
  }

  /** A mistake about any of the members, who must all differ, changes nothing for any of them. */
  public Report run(List<Holder> members, Delivery delivery) throws IOException {
    try (Register register = desk.open(members.stream().map(Holder::id).toList())) {
      CredentialStates states = desk.catchUp(register);
      List<String> refusals = new ArrayList<>();
      List<Change> fresh = plan(register, states, members, refusals);
      register.begin(fresh);
      Map<String, Change> pending = register.pending();
      post(
          register,
          members.stream().map(Holder::id).filter(pending::containsKey).map(pending::get).toList(),
          refusals);

      List<NewCode> codes = new ArrayList<>();
      for (Holder asked : members) {
        Holder holder = register.find(asked.id()).orElse(asked);
        if (action != Action.REVOKE) {
          register
              .unsent(holder.index())
              .ifPresent(spare -> codes.add(new NewCode(holder, spare.code(manifest))));
        }
      }
      delivery.deliver(codes);
      register.erase(codes.stream().map(code -> code.holder().index()).toList());
      long left = register.freeSpares().filter(i -> !states.activated().get(i)).count();
      return new Report(members.size() - refusals.size(), refusals, left);
    }
  }

  private List<Change> plan(
      Register register, CredentialStates states, List<Holder> members, List<String> refusals) {
    Map<String, Change> pending = register.pending();
    Map<String, Holder> like = register.byLikeness();
    Iterator<Integer> spares =
        register.freeSpares().filter(index -> !states.activated().get(index)).iterator();
    Problems mistakes = new Problems();
    List<Change> changes = new ArrayList<>();
    for (Holder asked : members) {
      try {
        Optional<Holder> holder = toChange(register, asked, pending, like);
        if (holder.isEmpty()) {
          continue;
        }
        Optional<String> bar = bar(holder.get(), states);
        if (bar.isPresent()) {
          refusals.add(bar.get());
        } else if (action == Action.REVOKE || spares.hasNext()) {
          changes.add(
              new Change(holder.get(), action == Action.REVOKE ? Amendment.NONE : spares.next()));
        } else {
          throw new IllegalArgumentException(
              "there are no spare codes left for " + Text.quoted(asked.id()) + ".");
        }
      } catch (IllegalArgumentException e) {
        mistakes.add(String.valueOf(e.getMessage()));
      }
    }
    if (!mistakes.isEmpty()) {
      throw new IllegalArgumentException(
          String.join("\n", mistakes.lines()) + "\nNothing was changed.");
    }
    if (states.closed() && !changes.isEmpty()) {
      throw new IllegalStateException("the election has closed, so its roll cannot be amended.");
    }
    return changes;
  }

  /** The member as she stands, or empty if an earlier run has begun or done this for her. */
  private Optional<Holder> toChange(
      Register register, Holder asked, Map<String, Change> pending, Map<String, Holder> like) {
    String who = Text.quoted(asked.checked().id());
    Change begun = pending.get(asked.id());
    if (begun != null) {
      if (Action.of(begun) != action) {
        throw new IllegalArgumentException(
            "%s for %s was interrupted. Run that again first."
                .formatted(Action.of(begun).command(), who));
      }
      return Optional.empty();
    }
    Holder holder =
        action == Action.ADD
            ? register.find(asked.id()).map(asked::over).orElse(asked)
            : asked.over(HelpDesk.require(register, asked.id()));
    if (action != Action.REVOKE && register.unsent(holder.index()).isPresent()) {
      desk.warn().accept("this finishes an earlier command for " + who + ", with the same code.");
      return Optional.empty();
    }
    if (action == Action.ADD) {
      Holder twin = like.get(Repeats.idKey(asked.id()));
      if (holder.hasCode()) {
        throw new IllegalArgumentException(
            who + " is a member already. For a new code, use `quorate roll replace`.");
      } else if (twin != null && !allowLikeIds) {
        throw new IllegalArgumentException(
            "%s looks like the member %s. If she is someone else, add --another-person."
                .formatted(who, Text.quoted(twin.id())));
      }
    } else if (!holder.hasCode()) {
      if (action == Action.REVOKE) {
        return Optional.empty();
      }
      throw new IllegalArgumentException(
          "the code of " + who + " was revoked. To give her one again, use `quorate roll add`.");
    }
    return Optional.of(holder);
  }

  /** Why the log can no longer revoke her code, if it cannot. */
  private static Optional<String> bar(Holder holder, CredentialStates states) {
    String who = Text.quoted(holder.id());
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

  private void post(Register register, List<Change> changes, List<String> refusals)
      throws IOException {
    MemberKey key = MemberKey.derive(manifest, List.of(register.key())).getFirst();
    AtomicBoolean boardIsDown = new AtomicBoolean();
    List<Callable<Boolean>> posts = new ArrayList<>();
    for (Change change : changes) {
      Amendment amendment = change.amendment();
      posts.add(() -> send(amendment.encode(List.of(amendment.sign(manifest, key))), boardIsDown));
    }
    List<Change> logged = new ArrayList<>();
    List<Change> refused = new ArrayList<>();
    try (ExecutorService pool =
        Executors.newFixedThreadPool(POSTS_AT_ONCE, Thread.ofVirtual().factory())) {
      Iterator<Change> each = changes.iterator();
      for (Future<Boolean> answer : pool.invokeAll(posts)) {
        Change change = each.next();
        if (answer.state() == Future.State.SUCCESS) {
          (answer.resultNow() ? logged : refused).add(change);
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted. Run the same command again.");
    }
    register.logged(logged);
    register.erase(logged.stream().map(change -> change.holder().index()).toList());
    register.refused(refused);
    if (logged.size() + refused.size() < changes.size()) {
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
                            Text.quoted(change.holder().id()),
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
