package org.quorate.organiser.registrar;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.quorate.client.reading.CredentialStates;
import org.quorate.organiser.DisplayText;
import org.quorate.organiser.members.MailAddress;
import org.quorate.organiser.members.Problems;
import org.quorate.organiser.members.TypedWords;
import org.quorate.organiser.registrar.Amender.Action;
import org.quorate.organiser.registrar.Register.Change;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.entries.Amendment;

/** Decides what one run of an {@link Amender} changes for each member, or refuses them all. */
final class ChangePlan {
  /** What the first of two registrars asks of the second, by member id. */
  record Requests(Path file, Map<String, AmendmentRequest> byId) {}

  /**
   * Where this run's addresses come from and go.
   *
   * @param typed one by one, and so meant. A list may be an old one
   * @param forMail into a file of codes
   * @param former newcomers under addresses that their rows have too
   */
  record Addresses(boolean typed, boolean forMail, List<Holder> former) {}

  private final HelpDesk desk;
  private final Register register;
  private final CredentialStates states;
  private final Action action;
  private final boolean anotherPerson;
  private final @Nullable Requests requests;
  private final Map<String, Change> pending;
  private final List<Holder> corrected = new ArrayList<>();
  private final List<Holder> addressed = new ArrayList<>();
  private final List<Holder> moved = new ArrayList<>();
  private final List<String> notes = new ArrayList<>();

  /** By id, a newcomer under each former address: in her row, or of an earlier code of hers. */
  private final Map<String, List<Holder>> aliases = new HashMap<>();

  /** By id, a member with a newcomer's name, where their postal addresses cannot be compared. */
  private final Map<String, String> namesakes = new HashMap<>();

  /** Those whose new codes count as handed out, once this run has said that they may have been. */
  private final List<Holder> warned = new ArrayList<>();

  /** Only the second of two registrars has {@code requests}. */
  ChangePlan(
      HelpDesk desk,
      Register register,
      CredentialStates states,
      Action action,
      boolean anotherPerson,
      @Nullable Requests requests) {
    this.desk = desk;
    this.register = register;
    this.states = states;
    this.action = action;
    this.anotherPerson = anotherPerson;
    this.requests = requests;
    pending = register.journal().pending();
  }

  /** Journals the changes, and returns a sentence for each member whom the log cannot amend. */
  List<String> begin(List<Holder> members, Addresses addresses) throws IOException {
    MailedAddresses mailed = register.mailed();
    addresses.former().forEach(this::addAlias);
    Likeness like = likenessFor(members, mailed);
    NavigableSet<Integer> spares =
        new TreeSet<>(
            register.freeSpares().filter(index -> !states.activated().get(index)).toList());
    Problems mistakes = new Problems();
    List<String> refusals = new ArrayList<>();
    List<Change> changes = new ArrayList<>();
    for (Holder asked : members) {
      try {
        UnaryOperator<Holder> upToDate = one -> withCurrentAddress(one, asked, mailed, addresses);
        Optional<Holder> holder = toChange(asked.checked(), like, upToDate);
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
          Holder now = upToDate.apply(holder.get());
          changes.add(new Change(now, takeSpare(now, spares)));
          register.find(asked.id()).ifPresent(earlier -> notes.addAll(now.changesFrom(earlier)));
        }
      } catch (IllegalArgumentException e) {
        mistakes.add(String.valueOf(e.getMessage()));
      }
    }
    if (!mistakes.isEmpty()) {
      register.handing(warned);
      throw new IllegalArgumentException(
          String.join("\n", mistakes.lines()) + "\nNothing was changed.");
    }
    if (action == Action.REVOKE && !changes.isEmpty()) {
      requireRoomFor(changes.size());
    }
    boolean resumes = members.stream().anyMatch(asked -> pending.containsKey(asked.id()));
    if (action != Action.REVOKE && (resumes || !changes.isEmpty())) {
      desk.requireTimeToVote();
    }
    if (action == Action.ADD && !anotherPerson && !changes.isEmpty()) {
      requireNewestCopy(register, states, "nothing was changed");
    }
    notes.forEach(desk.warn());
    register.correct(corrected);
    register.begin(changes);
    register.addressed(AddressKind.EMAIL, addressed);
    register.addressed(AddressKind.POSTAL, moved);
    return refusals;
  }

  /** An address that a file of codes has corrected does not pass on to her next code. */
  private Holder withCurrentAddress(
      Holder given, Holder asked, MailedAddresses mailed, Addresses addresses) {
    Holder earlier = register.find(asked.id()).orElse(null);
    if (earlier == null) {
      return given;
    }
    Holder holder = withCurrentPostal(given, earlier, asked, mailed, addresses);
    if (!holder.email().equalsIgnoreCase(earlier.email())
        || (addresses.typed() && !asked.email().isEmpty())) {
      addressed.add(holder);
      return holder;
    }
    if (!mailed.outdates(earlier, register.journal())) {
      return holder;
    }
    if (addresses.forMail()) {
      throw new IllegalArgumentException(
          "a code of %s was to be mailed to another address than %s, which this file has for her. Give the right one with --email, or --email %s if she needs a letter."
              .formatted(
                  DisplayText.quoted(holder.id()),
                  DisplayText.quoted(holder.email()),
                  Holder.NO_EMAIL));
    }
    return holder.withEmail("");
  }

  /** It takes a whole address to settle the doubt, since any part may be the corrected one. */
  private Holder withCurrentPostal(
      Holder holder, Holder earlier, Holder asked, MailedAddresses mailed, Addresses addresses) {
    Details now = holder.details();
    boolean differs = !now.postalWords().equals(earlier.details().postalWords());
    boolean meant = differs || (addresses.typed() && !asked.details().postalWords().isEmpty());
    boolean outdated = mailed.outdatesPostal(earlier, register.journal());
    // Against an address that was dropped, an old list differs too.
    boolean isNews = addresses.typed() || !earlier.details().postalWords().isEmpty();
    if (meant
        && (!outdated
            || (isNews && now.hasPostalWhollyFrom(asked.details()))
            || (differs && mailed.hadPostal(earlier, now, register.journal())))) {
      moved.add(holder);
      return holder;
    }
    if (!outdated || !addresses.forMail() || now.postalWords().isEmpty()) {
      return holder;
    }
    if (!meant && MailAddress.in(holder.email()).isPresent()) {
      return holder.withoutPostal();
    }
    throw new IllegalArgumentException(
        "a letter to %s had another postal address than this file has for her. Give all of the right one with --column, or only an --email."
            .formatted(earlier.describe()));
  }

  /**
   * What was typed found her twins. The details that the register has of her may find more, and so
   * may an address that was corrected in a file of codes.
   */
  private Likeness likenessFor(List<Holder> members, MailedAddresses mailed) throws IOException {
    if (action != Action.ADD || anotherPerson) {
      return register.likeness();
    }
    List<Holder> met =
        members.stream()
            .filter(
                asked -> pending.containsKey(asked.id()) || register.find(asked.id()).isPresent())
            .map(asked -> asked.over(standing(asked)))
            .toList();
    if (!met.isEmpty()) {
      register.remember(new Likeness(met.stream())::resembles);
    }
    Likeness like = register.likeness();
    Map<String, List<Holder>> given =
        Stream.concat(members.stream(), met.stream())
            .filter(asked -> MailAddress.in(asked.email()).isPresent())
            .collect(Collectors.groupingBy(Likeness::nameOf));
    Map<String, List<Holder>> returning =
        met.stream().filter(one -> !one.hasCode()).collect(Collectors.groupingBy(Likeness::nameOf));
    Consumer<Holder> compareWithReturning =
        other -> {
          for (Holder back : returning.getOrDefault(Likeness.nameOf(other), List.of())) {
            if (wasMailedAt(back, other.email(), mailed)) {
              addAlias(back.withEmail(other.email()));
              if (other.hasCode()) {
                like.add(other);
              }
            }
          }
        };
    given.values().forEach(alike -> alike.forEach(compareWithReturning));
    Map<String, Holder> joining = new HashMap<>();
    Stream.concat(members.stream(), met.stream()).forEach(one -> joining.put(one.id(), one));
    Consumer<Holder> compareLetters = letterComparer(joining.values(), mailed);
    met.forEach(compareLetters);
    register.forEachMember(
        one -> {
          if (!one.hasCode()) {
            return;
          }
          compareLetters.accept(one);
          if (!returning.isEmpty()) {
            compareWithReturning.accept(one);
          }
          for (int code : register.journal().codesOf(one)) {
            if (mailed.wentElsewhere(code, one.email())) {
              given.getOrDefault(Likeness.nameOf(one), List.of()).stream()
                  .map(Holder::email)
                  .filter(email -> mailed.wentTo(code, email))
                  .map(one::withEmail)
                  .forEach(like::add);
            }
          }
        });
    return like;
  }

  /** Of a postal address that was corrected in a file of codes, only a hash of it all is known. */
  private Consumer<Holder> letterComparer(Collection<Holder> joining, MailedAddresses mailed) {
    Predicate<Holder> unknown =
        one -> mailed.outdatesPostal(register.find(one.id()).orElse(one), register.journal());
    Predicate<Holder> hasPostal = unknown.or(one -> !one.details().postalWords().isEmpty());
    Map<String, List<Holder>> withAny =
        joining.stream().filter(hasPostal).collect(Collectors.groupingBy(Likeness::nameOf));
    Map<String, List<Holder>> withUnknown =
        joining.stream().filter(unknown).collect(Collectors.groupingBy(Likeness::nameOf));
    return other -> {
      String name = withAny.isEmpty() ? "" : Likeness.nameOf(other);
      if (withAny.containsKey(name) && hasPostal.test(other)) {
        (unknown.test(other) ? withAny : withUnknown)
            .getOrDefault(name, List.of()).stream()
                .filter(one -> !one.id().equals(other.id()))
                .forEach(one -> namesakes.put(one.id(), other.id()));
      }
    };
  }

  private void addAlias(Holder alias) {
    aliases.computeIfAbsent(alias.id(), _ -> new ArrayList<>()).add(alias);
  }

  private boolean wasMailedAt(Holder member, String email, MailedAddresses mailed) {
    return MailAddress.in(email).isPresent()
        && register.journal().codesOf(member).stream().anyMatch(code -> mailed.wentTo(code, email));
  }

  /** Her record, before what was typed. A new person under a former id inherits nothing. */
  private Holder standing(Holder asked) {
    Change begun = pending.get(asked.id());
    if (begun != null) {
      return begun.holder();
    }
    if (action != Action.ADD) {
      return HelpDesk.require(register, asked.id());
    }
    return register
        .find(asked.id())
        .filter(_ -> register.journal().renamedTo(asked.id()).isEmpty())
        .filter(earlier -> earlier.hasCode() || isSamePerson(asked, earlier))
        .orElse(register.newcomer(asked.id()));
  }

  private static boolean isSamePerson(Holder asked, Holder earlier) {
    return asked.name().isEmpty()
        || (!earlier.name().isEmpty() && TypedWords.mayBeOneName(asked.name(), earlier.name()));
  }

  /** The member as she is to stand, or empty if an earlier run has begun or done this for her. */
  private Optional<Holder> toChange(Holder asked, Likeness like, UnaryOperator<Holder> upToDate) {
    String who = DisplayText.quoted(asked.id());
    if (action != Action.ADD || !anotherPerson) {
      IdChange.requireCurrent(register, asked.id());
    }
    Holder earlier = standing(asked);
    Holder holder = action == Action.REVOKE ? earlier : asked.over(earlier);
    Change begun = pending.get(asked.id());
    if (begun != null) {
      if (Action.of(begun) != action) {
        throw new IllegalArgumentException(
            "%s for %s was interrupted. Run that again first."
                .formatted(Action.of(begun).command(), who));
      }
      correct(upToDate.apply(holder), earlier, like);
      return Optional.empty();
    }
    if (hasNewCode(earlier)) {
      boolean held = register.journal().isHeld(earlier.index());
      if (!held) {
        requireSameDetails(holder, earlier);
      }
      correct(held ? upToDate.apply(holder) : holder, earlier, like);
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

  private void admit(Holder newcomer, Likeness like) {
    List<Holder> forms = new ArrayList<>(aliases.getOrDefault(newcomer.id(), List.of()));
    forms.add(newcomer);
    if (!anotherPerson) {
      forms.forEach(like::requireNobodyLike);
      IdChange.requireUnlikeGivenUp(register, newcomer.id());
      String namesake = namesakes.get(newcomer.id());
      if (namesake != null) {
        throw new IllegalArgumentException(
            "%s has the name of the member %s, and a letter to one of them had another postal address than this file has. If she is someone else, add --another-person."
                .formatted(DisplayText.quoted(newcomer.id()), DisplayText.quoted(namesake)));
      }
    }
    forms.forEach(like::add);
  }

  private void correct(Holder holder, Holder earlier, Likeness like) {
    if (!CheckedLines.areStoredAlike(holder.fields(true), earlier.fields(true))) {
      if (action == Action.ADD) {
        admit(holder, like);
      }
      corrected.add(holder);
      notes.addAll(holder.changesFrom(earlier));
    }
  }

  /** A code that may have gone to one person must not go to another too. */
  static void requireSameDetails(Holder holder, Holder earlier) {
    if (!holder.changesFrom(earlier).isEmpty()) {
      throw new IllegalArgumentException(
          "the new code may have gone out already, to %s. To revoke it and send another, run `quorate roll replace` with the new details and a new file."
              .formatted(earlier.describe()));
    }
  }

  static void requireNewestCopy(Register register, CredentialStates states, String upshot) {
    if (HelpDesk.missedCodes(register, states) > 0) {
      throw new IllegalStateException(
          "this old copy of the secret cannot tell who has been added already, and %s. Use the newest. If it is lost, and you know that nobody named has a code, add --another-person."
              .formatted(upshot));
    }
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

  private int takeSpare(Holder holder, NavigableSet<Integer> spares) {
    int spare =
        requests != null ? requested(requests, holder).amendment().activate() : nextOf(spares);
    if (action == Action.REVOKE) {
      return Amendment.NONE;
    }
    if (!spares.remove(spare)) {
      String who = DisplayText.quoted(holder.id());
      if (requests != null) {
        throw new IllegalArgumentException(
            "the request for " + who + " names a spare that is taken.");
      }
      throw new IllegalArgumentException(
          "there are no spare codes left for "
              + who
              + (register.unsent(holder.index()).isPresent()
                  ? ". If nobody has seen her last new code, `quorate roll add` hands it out."
                  : "."));
    }
    return spare;
  }

  /**
   * The first of two registrars takes the spare of a refused request last. The second may have used
   * it, on a log that was then lost.
   */
  private int nextOf(NavigableSet<Integer> spares) {
    boolean alone = desk.board().manifest().definition().registrars() == 1;
    return spares.stream()
        .filter(spare -> alone || !register.journal().wasReleased(spare))
        .findFirst()
        .orElse(spares.isEmpty() ? Amendment.NONE : spares.first());
  }

  /** The second registrar signs only what her own register shows to be this change for her. */
  private AmendmentRequest requested(Requests all, Holder holder) {
    AmendmentRequest request = all.byId.get(holder.id());
    if (request == null
        || request.amendment().revoke() != holder.index()
        || Action.of(new Change(holder, request.amendment().activate())) != action) {
      throw new IllegalArgumentException(
          "%s holds no request for %s of %s."
              .formatted(all.file, action.command(), DisplayText.quoted(holder.id())));
    }
    return request;
  }

  /** The log's entry for a pending change. */
  byte[] entry(Change change) {
    byte[] own = register.signature(change);
    return change
        .amendment()
        .encode(
            requests == null
                ? List.of(own)
                : List.of(requested(requests, change.holder()).signature(), own));
  }

  /** Those of the members who have a code to be handed out, as they stand now. */
  List<Holder> withNewCodes(List<Holder> members) {
    return members.stream()
        .flatMap(asked -> register.find(asked.id()).stream())
        .filter(this::hasNewCode)
        .toList();
  }

  /**
   * An unerased code that may have left must give way to another, if hers is being replaced. The
   * second registrar knows from the request whether the change is a new one.
   */
  private boolean hasNewCode(Holder holder) {
    if (action == Action.REVOKE
        || register.unsent(holder.index()).isEmpty()
        || ChangePoster.bar(holder, states).isPresent()) {
      return false;
    }
    AmendmentRequest request = requests == null ? null : requests.byId.get(holder.id());
    return action == Action.ADD
        || (request != null
            ? request.amendment().activate() == holder.index()
            : register.journal().isHeld(holder.index()) || wasPending(holder));
  }

  /** The log lacked her change when this run began, so no copy had handed out its code. */
  private boolean wasPending(Holder holder) {
    Change begun = pending.get(holder.id());
    return begun != null && begun.activate() == holder.index();
  }
}
