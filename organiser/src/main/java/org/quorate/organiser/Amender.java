package org.quorate.organiser;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.quorate.client.reading.CredentialStates;
import org.quorate.election.ElectionFolder;
import org.quorate.organiser.Register.Change;
import org.quorate.protocol.Amendment;
import org.quorate.protocol.Manifest;
import org.quorate.protocol.MemberKey;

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
   * @param requested how many wait for the second registrar; then no code was handed out
   * @param refusals a sentence for each one whom the board would not amend
   */
  public record Report(int done, int requested, List<String> refusals, long sparesLeft) {}

  private final HelpDesk desk;
  private final Manifest manifest;
  private final Action action;
  private final boolean allowLikeIds;
  private final @Nullable Path requestFile;

  /**
   * @param allowLikeIds add a member although an id like hers, as 7 is like 007, has a code, or the
   *     register is too old to tell
   * @param requestFile with two registrars, what the first writes and the second reads
   */
  public Amender(HelpDesk desk, Action action, boolean allowLikeIds, @Nullable Path requestFile) {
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
    this.allowLikeIds = allowLikeIds;
  }

  /** A mistake about any of the members, who must all differ, changes nothing for any of them. */
  public Report run(List<Holder> members, Delivery delivery) throws IOException {
    try (Register register = desk.open(members.stream().map(Holder::id).toList())) {
      CredentialStates states = desk.catchUp(register);
      List<String> refusals = new ArrayList<>();
      boolean proposes = register.key().member() == manifest.definition().registrarIndex(1);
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
      int tried = action == Action.REVOKE ? changes.size() + barred : members.size();
      return new Report(tried - refusals.size(), 0, refusals, sparesLeft(register, states));
    }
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
    Map<String, Holder> like = register.byLikeness();
    SortedSet<Integer> spares =
        new TreeSet<>(
            register.freeSpares().filter(index -> !states.activated().get(index)).toList());
    Problems mistakes = new Problems();
    List<Change> changes = new ArrayList<>();
    for (Holder asked : members) {
      try {
        Optional<Holder> holder = toChange(register, asked, pending, like);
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
    if (action == Action.ADD
        && !allowLikeIds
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
      Register register, Holder asked, Map<String, Change> pending, Map<String, Holder> like) {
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
                .formatted(who, DisplayText.quoted(twin.id())));
      }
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
