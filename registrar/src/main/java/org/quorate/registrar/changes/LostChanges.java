package org.quorate.registrar.changes;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.quorate.boardclient.orders.LostAmendments;
import org.quorate.boardclient.orders.LostAmendments.Chain;
import org.quorate.boardclient.orders.LostAmendments.Fate;
import org.quorate.boardclient.reading.CredentialStates;
import org.quorate.election.DisplayText;
import org.quorate.memberlist.Problems;
import org.quorate.protocol.entries.Amendment;
import org.quorate.registrar.MemberRow;
import org.quorate.registrar.store.Register;
import org.quorate.registrar.store.Register.Change;

/**
 * The members whose changes a {@link Register} has seen logged, and the board lacks. A restore puts
 * them back, so that takes one which went without the journal, or a board that was put back from
 * snapshots.
 */
public final class LostChanges {
  private static final String REPOST = "`quorate roll repost`";

  private final Register register;
  private final CredentialStates states;
  private final LostAmendments lost;

  /** Each chain's member, under the id that she has now. */
  private final Map<Chain, MemberRow> members = new LinkedHashMap<>();

  /** It also has the register show each member whose change can never be made at her older code. */
  public static LostChanges in(Register register, CredentialStates states) throws IOException {
    LostChanges found = new LostChanges(register, states);
    for (Chain chain : found.lost.with(Fate.OVERTAKEN)) {
      register.putBack(found.member(chain), chain.to(), chain.from());
    }
    return found;
  }

  private LostChanges(Register register, CredentialStates states) {
    this.register = register;
    this.states = states;
    List<Change> logged = register.journal().logged();
    lost = new LostAmendments(logged.stream().map(Change::amendment).toList(), states);
    Map<Amendment, MemberRow> named = new HashMap<>();
    if (!lost.chains().isEmpty()) {
      logged.forEach(change -> named.put(change.amendment(), change.holder()));
    }
    for (Chain chain : lost.chains()) {
      members.put(
          chain,
          register
              .journal()
              .holderOf(chain.to())
              .flatMap(register::find)
              .filter(now -> now.index() == chain.to())
              .orElse(requireNonNull(named.get(chain.steps().getLast()))));
    }
  }

  private MemberRow member(Chain chain) {
    return requireNonNull(members.get(chain));
  }

  LostAmendments amendments() {
    return lost;
  }

  /** A sentence for each. */
  public List<String> lines() {
    Problems lines = new Problems();
    members.forEach((chain, member) -> lines.add(DisplayText.quoted(member.id()) + about(chain)));
    return lines.lines();
  }

  /** The rest of a sentence about her, if the board does not yet show her as the register does. */
  public Optional<String> about(String id) {
    return members.keySet().stream()
        .filter(chain -> member(chain).id().equals(id) && isOpen(chain))
        .reduce((_, later) -> later)
        .map(this::about);
  }

  /** The members whom the board does not yet show as the register does. */
  public List<String> openIds() {
    return members.keySet().stream().filter(this::isOpen).map(chain -> member(chain).id()).toList();
  }

  private boolean isOpen(Chain chain) {
    return lost.fate(chain) == Fate.DUE || lost.fate(chain) == Fate.IN_DOUBT;
  }

  private String about(Chain chain) {
    if (states.closed() && isOpen(chain)) {
      return " had a change that the board lost, and the election closed without it.";
    }
    return switch (lost.fate(chain)) {
      case DUE -> " has a change that the board has lost. Run " + REPOST + ".";
      case IN_DOUBT ->
          " has a code that the board has lost. She%s run %s with --another-person and her id."
              .formatted(mayBeRevokedVoter(), REPOST);
      case MOOT -> " was added and revoked. The board has lost both changes, which does no harm.";
      case OVERTAKEN ->
          !chain.adds() && states.voted().get(chain.from())
              ? " had a code revoked, but the board lost that change and the code has voted. That ballot stands."
              : " had a change that the board lost, and a later one has undone it for good.";
    };
  }

  private String mayBeRevokedVoter() {
    List<Chain> voters = lost.revokedVoters();
    return " may be the %s who voted with a code whose revocation was lost%s. If she is someone else,"
        .formatted(
            member(voters.getFirst()).describe(),
            voters.size() == 1 ? "" : ", or one of " + (voters.size() - 1) + " more who did");
  }

  /** Refuses a change that would build on a lost one, or could give someone a second vote. */
  void requireNoneInTheWay(Collection<String> ids, boolean adds, DuplicateWarnings doubts) {
    if (states.closed()) {
      return;
    }
    if (adds && !lost.with(Fate.DUE).isEmpty()) {
      throw new IllegalStateException(
          "the board has lost changes, so a new member could get a second vote. Run %s first."
              .formatted(REPOST));
    }
    Map<String, Chain> open = new HashMap<>();
    members.keySet().stream().filter(this::isOpen).forEach(one -> open.put(member(one).id(), one));
    for (String id : ids) {
      Chain hers = open.get(id);
      if (hers != null) {
        throw new IllegalStateException(DisplayText.quoted(id) + about(hers));
      }
      boolean isNew = register.find(id).filter(MemberRow::hasCode).isEmpty();
      if (adds && isNew && !lost.revokedVoters().isEmpty()) {
        doubts.add(id, DisplayText.quoted(id) + mayBeRevokedVoter() + " add --another-person.");
      }
    }
  }

  /** The code that this member's lost addition is to give her. */
  int additionOf(String id) {
    return members.keySet().stream()
        .filter(chain -> chain.adds() && isOpen(chain) && member(chain).id().equals(id))
        .map(Chain::to)
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "there is no lost addition of %s.".formatted(DisplayText.quoted(id))));
  }
}
