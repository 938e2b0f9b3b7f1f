package org.quorate.registrar.changes;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.quorate.base.Require;
import org.quorate.boardclient.reading.CredentialStates;
import org.quorate.election.DisplayText;
import org.quorate.memberlist.Banding;
import org.quorate.memberlist.Problems;
import org.quorate.memberlist.Spellings;
import org.quorate.memberlist.TypedWords;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.entries.Amendment;
import org.quorate.registrar.MemberRow;
import org.quorate.registrar.RegisterSession;
import org.quorate.registrar.changes.Amender.Action;
import org.quorate.registrar.migration.SecondCodes;
import org.quorate.registrar.search.Likeness;
import org.quorate.registrar.search.Lookalikes;
import org.quorate.registrar.store.Register;
import org.quorate.registrar.store.Register.Change;

/** Decides what one run of an {@link Amender} changes for each member, or refuses them all. */
final class ChangePlan {
  /** What the first of two registrars asks of the second, by member id. */
  record Requests(Path file, Map<String, AmendmentRequest> byId) {
    /** A migration may have changed her id in one registrar's file alone. */
    @Nullable AmendmentRequest about(String id) {
      return byId.getOrDefault(id, byId.get(SecondCodes.otherFormOf(id)));
    }
  }

  final TimeToVote time;

  private final RegisterSession desk;
  private final Register register;
  final CredentialStates states;
  private final Banding banding;
  private final Action action;
  private final DuplicateWarnings doubts;
  private final boolean mayMove;
  private final boolean cancels;
  private final boolean logCancels;
  private final List<String> unlike;
  private final @Nullable Requests requests;
  private final @Nullable IdChange idChange;
  private final Map<String, Change> pending;

  /** The log lacked their changes when this run began, so no copy had handed them out. */
  private final Set<Integer> pendingSpares;

  /** By the register and the board. The second registrar takes the ones that she is asked for. */
  private final BitSet sparesLeft;

  /** The same by band, the lowest first. */
  private final Map<Integer, Deque<Integer>> free = new HashMap<>();

  private final List<MemberRow> corrected = new ArrayList<>();
  private final List<MemberRow> addressed = new ArrayList<>();
  private final List<String> notes = new ArrayList<>();

  /** Those whose new codes count as handed out, once this run has said that they may have been. */
  private final List<MemberRow> warned = new ArrayList<>();

  /** Only the second of two registrars has {@code requests}. */
  ChangePlan(
      RegisterSession desk,
      Register register,
      RegisterSession.View view,
      Action action,
      Amender.Permit permit,
      DuplicateWarnings doubts,
      @Nullable Requests requests,
      @Nullable IdChange idChange) {
    this.desk = desk;
    time = view.time();
    this.register = register;
    states = view.states();
    this.action = action;
    banding = Banding.of(desk.board().manifest().definition());
    this.doubts = doubts;
    mayMove = permit.move();
    cancels = permit.cancel();
    logCancels = cancels && register.logCancels();
    if (cancels) {
      register.requirePaper();
    }
    unlike = permit.unlike();
    this.idChange = idChange;
    this.requests = requests;
    pending = register.journal().pending();
    pendingSpares = pending.values().stream().map(Change::activate).collect(Collectors.toSet());
    sparesLeft = RegisterSession.sparesLeft(register, states);
    sparesLeft.stream().forEach(spare -> freeIn(banding.bandAt(spare)).add(spare));
  }

  private Deque<Integer> freeIn(int band) {
    return free.computeIfAbsent(band, _ -> new ArrayDeque<>());
  }

  /** Journals the changes, and returns a sentence for each member whom the log cannot amend. */
  List<String> begin(List<MemberRow> members, Amender.Delivery delivery) throws IOException {
    boolean forMail = delivery.file().isPresent() || !delivery.isFinal();
    Likeness like =
        new Lookalikes(register)
            .likenessForNewcomers(
                action == Action.ADD
                    ? members.stream().map(asked -> asked.over(standing(asked), banding)).toList()
                    : List.of());
    long missed = RegisterSession.missedChanges(register, states);
    if (action == Action.ADD && missed > 0) {
      members.forEach(asked -> doubts.add(asked.id(), lostChanges(missed)));
    }
    Problems mistakes = new Problems();
    List<String> refusals = new ArrayList<>();
    List<Change> changes = new ArrayList<>();
    for (MemberRow asked : members) {
      if (isNobodyToRevoke(asked.id())) {
        refusals.add(
            "there is no member %s, and the request asks nothing for her.%s"
                .formatted(
                    DisplayText.quoted(asked.id()),
                    RegisterSession.didYouMean(register, asked.id())));
        continue;
      }
      try {
        UnaryOperator<MemberRow> upToDate = one -> withSureAddress(one, asked, forMail);
        Optional<MemberRow> holder = toChange(asked.checked(), like, upToDate);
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
          MemberRow now = upToDate.apply(holder.get());
          changes.add(new Change(now, takeSpare(asked, now), logCancels));
          MemberRow earlier = register.find(asked.id()).orElse(now);
          notes.addAll(now.changesFrom(earlier));
          if (now.hasCode() && !now.isStoredLike(earlier)) {
            corrected.add(now);
          }
        }
      } catch (IllegalArgumentException e) {
        mistakes.add(String.valueOf(e.getMessage()));
      }
    }
    List<String> faults = new ArrayList<>(mistakes.lines());
    if (!doubts.arePassed()) {
      faults.addAll(doubts.lines());
      if (doubts.anotherPerson) {
        faults.add(
            "--another-person passes only doubts that you have been shown. Check these, and run this again.");
      }
      if (delivery.isFinal()) {
        doubts.noteShown();
      }
    }
    if (!faults.isEmpty()) {
      register.handing(warned);
      throw new IllegalArgumentException(String.join("\n", faults) + "\nNothing was changed.");
    }
    doubts.lines().forEach(doubt -> notes.add("--another-person passes this: " + doubt));
    if (action == Action.REVOKE && !changes.isEmpty()) {
      requireRoomFor(changes.size());
    }
    boolean resumes = members.stream().anyMatch(asked -> pending.containsKey(asked.id()));
    if (action != Action.REVOKE && (resumes || !changes.isEmpty())) {
      time.require(!changes.isEmpty());
    }

    for (Change change : action == Action.REVOKE ? List.<Change>of() : changes) {
      // If her spare is damaged, that must show before her code is revoked.
      var _ = register.spare(change.activate());
    }
    if (!corrected.isEmpty()
        || !changes.isEmpty()
        || !addressed.isEmpty()
        || (idChange != null && refusals.isEmpty())) {
      register.file.atOnce(
          () -> {
            register.voidLetters(cancels && !logCancels ? changes : List.of());
            register.begin(changes);
            register.correct(corrected);
            register.settle(addressed);
            if (idChange != null) {
              register.rename(idChange.former(), idChange.id());
            }
          });
    }
    notes.forEach(desk.warn());
    return refusals;
  }

  /** The first registrar's list may have a newcomer whose addition the second never began. */
  private boolean isNobodyToRevoke(String id) {
    return action == Action.REVOKE
        && requests != null
        && requests.about(id) == null
        && !pending.containsKey(id)
        && register.find(id).isEmpty();
  }

  /** Refuses to mail a member whose address may have been corrected outside this file. */
  private MemberRow withSureAddress(MemberRow member, MemberRow asked, boolean forMail) {
    if (register.journal().wasChangedElsewhere(member.id())) {
      if (asked.givesTheAddressOf(member)) {
        addressed.add(member);
      } else if (forMail) {
        throw new IllegalArgumentException(
            "another copy of the registrar's file changed the code of %s, and may have corrected her address. Check it, and give it with `quorate roll correct`."
                .formatted(DisplayText.quoted(member.id())));
      }
    }
    if (register.journal().doubted().containsKey(member.id())) {
      if (asked.givesAnAddress()) {
        addressed.add(member);
      } else if (forMail && member.email().isEmpty()) {
        throw new IllegalArgumentException(
            "the address of %s was corrected in a file of codes. Give it with --email, or all of a postal one with --column."
                .formatted(DisplayText.quoted(member.id())));
      }
    }
    return member;
  }

  /** Her record, before what was typed. */
  private MemberRow standing(MemberRow asked) {
    Change begun = pending.get(asked.id());
    if (begun != null) {
      return register.after(begun);
    }
    return action == Action.ADD
        ? register.beforeAddition(asked)
        : RegisterSession.require(register, asked.id());
  }

  /** The member as she is to stand, or empty if an earlier run has begun or done this for her. */
  private Optional<MemberRow> toChange(
      MemberRow asked, Likeness like, UnaryOperator<MemberRow> upToDate) {
    String who = DisplayText.quoted(asked.id());
    if (action == Action.ADD) {
      doubts.unless(asked.id(), () -> IdChange.requireCurrent(register, asked.id()));
    } else {
      IdChange.requireCurrent(register, asked.id());
    }
    if (idChange == null) {
      IdChange.requireNonePending(register, asked.id());
    }
    MemberRow earlier = standing(asked);
    MemberRow holder = action == Action.REVOKE ? earlier : asked.over(earlier, banding);
    Change begun = pending.get(asked.id());
    if (begun != null) {
      if (Action.of(begun) != action || moves(asked, holder.at(begun.activate()))) {
        throw new IllegalArgumentException(
            "%s for %s was interrupted. Run that again first."
                .formatted(Action.of(begun).command(), who));
      }
      boolean begunCancels = register.journal().hasCancelled(begun.activate());
      Require.that(
          !cancels || begunCancels,
          "a new code for "
              + who
              + " was interrupted, and does not cancel her letters. Finish that first, without cancelling.");
      if (begunCancels && !cancels) {
        notes.add("this finishes an earlier change, which cancels the letters of " + who + ".");
      }
      if (!mayMove && register.isMoving(asked.id())) {
        notes.add(
            "this finishes an earlier move of %s to %s."
                .formatted(who, banding.describe(banding.bandAt(begun.activate()))));
      }
      requireNoOtherPerson(asked, earlier, begun.activate());
      correct(upToDate.apply(holder), earlier, begun.activate(), like);
      return Optional.empty();
    }
    // Only an amendment gives her a new id in both registrars' files.
    boolean needsRequest =
        idChange != null && desk.board().manifest().definition().registrars() == 2;
    if (hasNewCode(earlier)
        && !moves(asked, holder)
        && !needsRequest
        && (!cancels || register.journal().hasCancelled(earlier.index()))) {
      boolean held = register.journal().isHeld(earlier.index());
      if (!held) {
        requireSameDetails(holder, earlier);
        requireNoBetterCode(earlier);
      }
      requireNoOtherPerson(asked, earlier, earlier.index());
      correct(held ? upToDate.apply(holder) : holder, earlier, earlier.index(), like);
      notes.add("this finishes an earlier command for " + who + ", with the same code.");
      return Optional.empty();
    }
    if (action == Action.REPLACE
        && register.journal().isHeldInCopy(holder.index())
        && ChangePoster.bar(holder, states).isEmpty()) {
      warned.add(earlier);
      throw new IllegalArgumentException(
          "this file seems to have been put back or moved while the code of %s was being changed, so her new code may have been printed already. If nobody has seen it, `quorate roll add` prints it. To revoke it for another, run this again."
              .formatted(who));
    }
    if (action == Action.ADD) {
      if (holder.hasCode()) {
        throw new IllegalArgumentException(
            who + " is a member already. For a new code, use `quorate roll replace`.");
      }
      admit(holder, like);
    } else if (!holder.hasCode()) {
      if (action == Action.REVOKE) {
        notes.add("the code of " + who + " was revoked already.");
        return Optional.empty();
      }
      throw new IllegalArgumentException(
          "the code of " + who + " was revoked. To give her one again, use `quorate roll add`.");
    }
    return Optional.of(holder);
  }

  /**
   * {@code add} hands out a code that an earlier command made. It must not give that member's place
   * to a newcomer: it changes details only if that command added her, and under her name.
   */
  private void requireNoOtherPerson(MemberRow asked, MemberRow earlier, int code) {
    if (action == Action.ADD && register.journal().isAddition(code)) {
      doubts.unless(asked.id(), () -> SecondCodes.requireNoTwin(register, asked.id()));
    } else if (action == Action.REPLACE && register.journal().isAddition(code)) {
      SecondCodes.requireNoTwin(register, asked.id());
    }
    if (action == Action.ADD
        && !asked.over(earlier, banding).isStoredLike(earlier)
        && !(register.journal().isAddition(code)
            && TypedWords.mayBeOneName(asked.name(), earlier.name()))) {
      throw new IllegalArgumentException(
          earlier.describe()
              + " is a member already, with a change of code that is unfinished. To change her details, use `quorate roll correct`.");
    }
  }

  /** A code that may have gone to her former address goes to the new one only if no other can. */
  private void requireNoBetterCode(MemberRow member) {
    if (register.journal().mayHaveStrayed(member.index())) {
      String doubt =
          "%s is a member already, and her code may have gone to her former address."
              .formatted(DisplayText.quoted(member.id()));
      Require.that(
          freeIn(banding.bandAt(member.index())).isEmpty(),
          doubt + " For a new code, use `quorate roll replace`.");
      notes.add(doubt + " No spare is left to replace it, so ask her to vote soon.");
    }
  }

  private boolean moves(MemberRow asked, MemberRow member) {
    return mayMove
        && member.hasCode()
        && member.bandAsked(asked, banding) != banding.bandAt(member.index());
  }

  private void admit(MemberRow newcomer, Likeness like) {
    DisplayText.requireUngarbled(newcomer.id());
    List<MemberRow> others =
        like.othersWhoMayBe(newcomer).stream()
            .filter(other -> !unlike.contains(other.id()))
            .toList();
    if (!others.isEmpty()) {
      doubts.add(
          newcomer.id(),
          Likeness.describe(newcomer, others) + " If she is someone else, add --another-person.");
    }
    doubts.unless(newcomer.id(), () -> IdChange.requireUnlikeGivenUp(register, newcomer.id()));
    doubts.unless(newcomer.id(), () -> requireNoNamesakeInDoubt(newcomer));
    like.add(newcomer);
  }

  /** An address that is in doubt cannot be compared, so a name alone must do. */
  private void requireNoNamesakeInDoubt(MemberRow newcomer) {
    for (MemberRow other : register.journal().doubted().values()) {
      boolean mayBeTwice =
          other.id().equals(newcomer.id())
              ? !newcomer.givesAnAddress()
              : Spellings.areOneName(other.name(), newcomer.name())
                  && register.find(other.id()).filter(MemberRow::hasCode).isPresent();
      Require.that(
          !mayBeTwice,
          "%s may have a code already: the address of the member %s was corrected in a file of codes. If she has none, add --another-person."
              .formatted(DisplayText.quoted(newcomer.id()), DisplayText.quoted(other.id())));
    }
  }

  private void correct(MemberRow holder, MemberRow earlier, int code, Likeness like) {
    if (!holder.isStoredLike(earlier)) {
      if (action == Action.ADD) {
        admit(holder, like);
      }
      holder.at(code).requireNoMoveFrom(earlier, banding);
      corrected.add(holder);
      notes.addAll(holder.changesFrom(earlier));
    }
  }

  /** A code that may have gone to one person must not go to another too. */
  static void requireSameDetails(MemberRow holder, MemberRow earlier) {
    if (!holder.changesFrom(earlier).isEmpty()) {
      throw new IllegalArgumentException(
          "the new code may have gone out already, to %s. To revoke it and send another, run `quorate roll replace` with the new details and a new file."
              .formatted(earlier.describe()));
    }
  }

  static String lostChanges(long missed) {
    return "the journal has lost %d changes, so it cannot tell who has been added already. If you know that nobody named has a code, add --another-person."
        .formatted(missed);
  }

  private void requireRoomFor(int revocations) {
    Definition definition = desk.board().manifest().definition();
    long room = Amendment.revocationLimit(definition) - register.journal().revocations();
    if (revocations > room) {
      throw new IllegalStateException(
          "%s There is room for %d more, and this would take %d, so nothing was changed."
              .formatted(ChangePoster.limit(definition), Math.max(0, room), revocations));
    }
  }

  private int takeSpare(MemberRow asked, MemberRow holder) {
    int requested =
        requests == null ? Amendment.NONE : requested(requests, holder).amendment().activate();
    if (action == Action.REVOKE) {
      return Amendment.NONE;
    }
    boolean stays = !mayMove && holder.hasCode();
    if (stays) {
      holder.requireNoMoveFrom(RegisterSession.require(register, holder.id()), banding);
    }
    int band = stays ? banding.bandAt(holder.index()) : holder.bandAsked(asked, banding);
    int spare =
        requests == null
            ? Objects.requireNonNullElse(freeIn(band).poll(), Amendment.NONE)
            : requested;
    if (spare == Amendment.NONE || !sparesLeft.get(spare)) {
      String who = DisplayText.quoted(holder.id());
      if (requests != null) {
        throw new IllegalArgumentException(
            "the request for " + who + " names a spare that is taken.");
      }
      throw new IllegalArgumentException(
          "there are no spare codes left for "
              + who
              + (banding.isSingle() ? "" : " in " + banding.describe(band))
              + (register.isUnsent(holder.index())
                  ? ". If nobody has seen her last new code, `quorate roll add` hands it out."
                  : "."));
    }
    Require.that(
        banding.bandAt(spare) == band,
        "the request for %s names a spare of another section or weight."
            .formatted(DisplayText.quoted(holder.id())));
    sparesLeft.clear(spare);
    return spare;
  }

  /** The second registrar signs only what her own register shows to be this change for her. */
  private AmendmentRequest requested(Requests all, MemberRow holder) {
    AmendmentRequest request = all.about(requestId(holder));
    if (request == null
        || request.amendment().revoke() != holder.index()
        || Action.of(new Change(holder, request.amendment().activate())) != action) {
      throw new IllegalArgumentException(
          "%s holds no request for %s of %s."
              .formatted(all.file, action.command(), DisplayText.quoted(requestId(holder))));
    }
    return request;
  }

  /** A request names her by her new id, so that both registrars give her the same. */
  private String requestId(MemberRow holder) {
    return idChange == null ? holder.id() : idChange.id();
  }

  /** The log's entry for a pending change. */
  byte[] entry(Change change) {
    byte[] own = register.signer.signature(change);
    return change
        .amendment()
        .encode(
            requests == null
                ? List.of(own)
                : List.of(requested(requests, change.holder()).signature(), own));
  }

  /** Those of the members who have a code to be handed out, as they stand now. */
  List<MemberRow> withNewCodes(List<MemberRow> members) {
    return members.stream()
        .flatMap(asked -> register.find(asked.id()).stream())
        .filter(this::hasNewCode)
        .toList();
  }

  /**
   * An unerased code that may have left must give way to another, if hers is being replaced. The
   * second registrar knows from the request whether the change is a new one.
   */
  private boolean hasNewCode(MemberRow holder) {
    if (action == Action.REVOKE
        || !register.isUnsent(holder.index())
        || ChangePoster.bar(holder, states).isPresent()) {
      return false;
    }
    AmendmentRequest request = requests == null ? null : requests.about(requestId(holder));
    return action == Action.ADD
        || (request != null
            ? request.amendment().activate() == holder.index()
            : (register.journal().isHeld(holder.index()) && !needsAnotherRequest(holder))
                || pendingSpares.contains(holder.index()));
  }

  /**
   * The second registrar hands out her half of a code only for a request, and an export writes
   * none.
   */
  private boolean needsAnotherRequest(MemberRow holder) {
    return desk.board().manifest().definition().registrars() == 2
        && register.journal().isRecalled(holder.index());
  }
}
