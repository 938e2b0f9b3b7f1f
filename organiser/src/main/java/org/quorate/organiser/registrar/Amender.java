package org.quorate.organiser.registrar;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.quorate.client.reading.CredentialStates;
import org.quorate.election.ElectionFolder;
import org.quorate.organiser.DisplayText;
import org.quorate.organiser.members.Problems;
import org.quorate.organiser.registrar.Register.Change;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.entries.Amendment;
import org.quorate.protocol.roll.Credential;
import org.quorate.protocol.roll.MemberKey;

/**
 * Replaces, adds or revokes members' codes. What a crash at each step leaves, for the same command
 * to finish:
 *
 * <ol>
 *   <li>Check every member against the register and the board. Nothing has changed.
 *   <li>Journal each change with its spare. The next run posts the very same entry.
 *   <li>Post the entries, and journal what became of each. The log applies one whole or not at all.
 *   <li>Journal that the new codes are leaving, and hand them out. The next run only erases them if
 *       it finds them in its file. Otherwise it adds a member with the same code, but replaces a
 *       code with yet another: someone may know that one, and a replacement must revoke it.
 *   <li>Erase them.
 * </ol>
 */
public final class Amender {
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

  /** A member's new code, from registrar 1 or 2 of two, or 0 for the only one. */
  public record NewCode(Holder holder, String code, int registrar) {}

  /** Gets the new codes to the registrar for good. They are erased when it returns. */
  public interface Delivery {
    /** A file of codes that is in the way. */
    record Earlier(Path file, Set<String> codes) {}

    void deliver(List<NewCode> codes) throws IOException;

    default Optional<Earlier> earlier() throws IOException {
      return Optional.empty();
    }
  }

  /**
   * What became of the members.
   *
   * @param requested how many wait for the second registrar; then no code was handed out
   * @param refusals a sentence for each one whom the board would not amend
   */
  public record Report(int done, int requested, List<String> refusals, long sparesLeft) {}

  private final HelpDesk desk;
  private final Manifest manifest;
  private final Action action;
  private final boolean anotherPerson;
  private final @Nullable Path requestFile;

  /**
   * @param anotherPerson add a member although someone like her has a code, or the register is too
   *     old to tell
   * @param requestFile with two registrars, what the first writes and the second reads
   */
  public Amender(HelpDesk desk, Action action, boolean anotherPerson, @Nullable Path requestFile) {
    if ((requestFile != null) != (desk.board().manifest().definition().registrars() == 2)) {
      throw new IllegalArgumentException(
          requestFile == null
              ? "this election has two registrars. Give --request FILE, which the first writes and the second reads."
              : "this election has one registrar, so leave out --request.");
    }
    this.requestFile = requestFile;
    this.desk = desk;
    this.manifest = desk.board().manifest();
    this.action = action;
    this.anotherPerson = anotherPerson;
  }

  /** A mistake about any of the members, who must all differ, changes nothing for any of them. */
  public Report run(List<Holder> members, Delivery delivery) throws IOException {
    try (Register register = desk.openFor(members)) {
      CredentialStates states = desk.catchUp(register);
      Optional<Delivery.Earlier> earlier = delivery.earlier();
      if (earlier.isPresent()) {
        return finish(register, states, members, earlier.get());
      }
      List<String> refusals = new ArrayList<>();
      boolean proposes = register.key().member() == manifest.definition().registrarIndex(1);
      if (requestFile != null && proposes) {
        AmendmentRequest.requirePlace(requestFile, desk.election());
      }
      Map<String, AmendmentRequest> requests =
          requestFile == null || proposes
              ? null
              : AmendmentRequest.read(requestFile, ElectionFolder.open(desk.election()));
      register.begin(plan(register, states, members, requests, refusals));
      Map<String, Change> pending = register.pending();
      List<Change> changes =
          members.stream().map(Holder::id).filter(pending::containsKey).map(pending::get).toList();
      MemberKey key = MemberKey.derive(manifest, List.of(register.key())).getFirst();
      if (requestFile != null && proposes && !changes.isEmpty()) {
        AmendmentRequest.write(
            requestFile, changes.stream().map(change -> request(change, key)).toList());
        return new Report(0, changes.size(), refusals, sparesLeft(register, states));
      }
      int barred = refusals.size();
      new ChangePoster(desk)
          .post(register, changes, change -> entry(change, key, requests), refusals);

      List<NewCode> codes = new ArrayList<>();
      int registrar = requestFile == null ? 0 : proposes ? 1 : 2;
      for (Holder asked : members) {
        Holder holder = register.find(asked.id()).orElse(asked);
        if (action != Action.REVOKE && !replacesAgain(register, holder, requests)) {
          register
              .unsent(holder.index())
              .ifPresent(spare -> codes.add(new NewCode(holder, spare.code(manifest), registrar)));
        }
      }
      warnOfEmptyColumns(codes);
      register.handing(codes.stream().map(NewCode::holder).toList());
      delivery.deliver(codes);
      register.erase(codes.stream().map(code -> code.holder().index()).toList());
      int tried = action == Action.REVOKE ? changes.size() + barred : members.size();
      return new Report(tried - refusals.size(), 0, refusals, sparesLeft(register, states));
    }
  }

  private void warnOfEmptyColumns(List<NewCode> codes) {
    if (action == Action.ADD && !codes.isEmpty()) {
      List<String> empty =
          codes.getFirst().holder().details().headings().stream()
              .filter(
                  heading ->
                      codes.stream()
                          .allMatch(code -> code.holder().details().get(heading).isEmpty()))
              .toList();
      if (!empty.isEmpty()) {
        desk.warn()
            .accept(
                "mails and letters to those added will have nothing for "
                    + DisplayText.quoted(empty)
                    + ".");
      }
    }
  }

  /** Finishes a run that died after writing this file. Any other file in the way is an error. */
  private Report finish(
      Register register, CredentialStates states, List<Holder> members, Delivery.Earlier earlier)
      throws IOException {
    Set<Integer> written = new HashSet<>();
    for (String code : earlier.codes()) {
      try {
        written.add(Credential.parse(manifest, code).member());
      } catch (IllegalArgumentException ofAnotherElection) {
        throw new FileAlreadyExistsException(earlier.file().toString());
      }
    }
    List<Integer> done = new ArrayList<>();
    List<String> refusals = new ArrayList<>();
    for (Holder asked : members) {
      Holder holder = register.find(asked.id()).orElse(asked);
      if (written.contains(holder.index())) {
        done.add(holder.index());
      } else {
        refusals.add(
            ChangePoster.bar(holder, states)
                .orElse(
                    "%s has no new code in %s."
                        .formatted(DisplayText.quoted(asked.id()), earlier.file())));
      }
    }
    if (done.size() < written.size() || done.stream().allMatch(i -> register.unsent(i).isEmpty())) {
      throw new FileAlreadyExistsException(earlier.file().toString());
    }
    register.erase(done);
    desk.warn()
        .accept(
            "this only finishes the command that wrote %s, and the codes in it stay good. To revoke them, run it with another file."
                .formatted(earlier.file()));
    return new Report(done.size(), 0, refusals, sparesLeft(register, states));
  }

  /**
   * Whether her unerased code must give way to another, since it may have left. The second
   * registrar knows from the request whether the change is a new one.
   */
  private boolean replacesAgain(
      Register register, Holder holder, @Nullable Map<String, AmendmentRequest> requests) {
    AmendmentRequest request = requests == null ? null : requests.get(holder.id());
    return action == Action.REPLACE
        && (request != null
            ? request.amendment().activate() != holder.index()
            : !register.isHeld(holder.index()));
  }

  private static long sparesLeft(Register register, CredentialStates states) {
    return register.freeSpares().filter(index -> !states.activated().get(index)).count();
  }

  private AmendmentRequest request(Change change, MemberKey key) {
    Amendment amendment = change.amendment();
    return new AmendmentRequest(change.holder().id(), amendment, amendment.sign(manifest, key));
  }

  private byte[] entry(
      Change change, MemberKey key, @Nullable Map<String, AmendmentRequest> requests) {
    byte[] own = change.amendment().sign(manifest, key);
    return change
        .amendment()
        .encode(
            requests == null
                ? List.of(own)
                : List.of(requested(requests, change.holder()).signature(), own));
  }

  /**
   * The second registrar signs only what her own register shows to be this change for this member.
   */
  private AmendmentRequest requested(Map<String, AmendmentRequest> requests, Holder holder) {
    AmendmentRequest request = requests.get(holder.id());
    if (request == null
        || request.amendment().revoke() != holder.index()
        || Action.of(new Change(holder, request.amendment().activate())) != action) {
      throw new IllegalArgumentException(
          "%s holds no request for %s of %s."
              .formatted(requestFile, action.command(), DisplayText.quoted(holder.id())));
    }
    return request;
  }

  private List<Change> plan(
      Register register,
      CredentialStates states,
      List<Holder> members,
      @Nullable Map<String, AmendmentRequest> requests,
      List<String> refusals) {
    Map<String, Change> pending = register.pending();
    Likeness like = register.likeness();
    SortedSet<Integer> spares =
        new TreeSet<>(
            register.freeSpares().filter(index -> !states.activated().get(index)).toList());
    Problems mistakes = new Problems();
    List<Change> changes = new ArrayList<>();
    for (Holder asked : members) {
      try {
        Optional<Holder> holder = toChange(register, asked, pending, like, requests);
        if (holder.isEmpty()) {
          continue;
        }
        Optional<String> bar = ChangePoster.bar(holder.get(), states);
        if (bar.isPresent()) {
          refusals.add(bar.get());
        } else if (states.closed()) {
          throw new IllegalStateException(
              "the election has closed, so its roll cannot be amended.");
        } else {
          changes.add(new Change(holder.get(), takeSpare(holder.get(), spares, requests)));
        }
      } catch (IllegalArgumentException e) {
        mistakes.add(String.valueOf(e.getMessage()));
      }
    }
    if (!mistakes.isEmpty()) {
      throw new IllegalArgumentException(
          String.join("\n", mistakes.lines()) + "\nNothing was changed.");
    }
    long room = Amendment.revocationLimit(manifest.definition()) - register.revocations();
    if (action == Action.REVOKE && !changes.isEmpty() && changes.size() > room) {
      throw new IllegalStateException(
          "%s There is room for %d more, and this would take %d, so nothing was changed."
              .formatted(
                  ChangePoster.limit(manifest.definition()), Math.max(0, room), changes.size()));
    }
    if (action == Action.ADD
        && !anotherPerson
        && !changes.isEmpty()
        && HelpDesk.missedCodes(register, states) > 0) {
      throw new IllegalStateException(
          "this old copy of the secret cannot tell who has been added already, and nothing was"
              + " changed. Use the newest. If it is lost, and you know that nobody named has a code,"
              + " add --another-person.");
    }
    return changes;
  }

  private int takeSpare(
      Holder holder, SortedSet<Integer> spares, @Nullable Map<String, AmendmentRequest> requests) {
    int spare =
        requests != null
            ? requested(requests, holder).amendment().activate()
            : spares.isEmpty() ? Amendment.NONE : spares.first();
    if (action == Action.REVOKE) {
      return Amendment.NONE;
    }
    if (!spares.remove(spare)) {
      throw new IllegalArgumentException(
          (requests == null
                  ? "there are no spare codes left for %s."
                  : "the request for %s names a spare that is taken.")
              .formatted(DisplayText.quoted(holder.id())));
    }
    return spare;
  }

  /** The member as she stands, or empty if an earlier run has begun or done this for her. */
  private Optional<Holder> toChange(
      Register register,
      Holder asked,
      Map<String, Change> pending,
      Likeness like,
      @Nullable Map<String, AmendmentRequest> requests) {
    String who = DisplayText.quoted(asked.checked().id());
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
            ? asked.over(register.find(asked.id()).orElse(register.newcomer(asked.id())))
            : asked.over(HelpDesk.require(register, asked.id()));
    if (action != Action.REVOKE
        && register.unsent(holder.index()).isPresent()
        && !replacesAgain(register, holder, requests)) {
      desk.warn().accept("this finishes an earlier command for " + who + ", with the same code.");
      return Optional.empty();
    }
    if (action == Action.ADD) {
      if (holder.hasCode()) {
        throw new IllegalArgumentException(
            who + " is a member already. For a new code, use `quorate roll replace`.");
      } else if (!anotherPerson) {
        like.requireNobodyLike(holder);
      }
      like.add(holder);
    } else if (!holder.hasCode()) {
      if (action == Action.REVOKE) {
        desk.warn().accept("the code of " + who + " was revoked already.");
        return Optional.empty();
      }
      throw new IllegalArgumentException(
          "the code of " + who + " was revoked. To give her one again, use `quorate roll add`.");
    }
    return Optional.of(holder);
  }
}
