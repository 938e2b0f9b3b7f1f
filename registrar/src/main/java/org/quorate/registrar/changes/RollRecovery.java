package org.quorate.registrar.changes;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.quorate.boardclient.orders.AmendmentGroup;
import org.quorate.boardclient.orders.LostAmendments;
import org.quorate.boardclient.orders.LostAmendments.Chain;
import org.quorate.boardclient.orders.LostAmendments.Fate;
import org.quorate.boardclient.reading.CredentialStates;
import org.quorate.election.DisplayText;
import org.quorate.memberlist.Problems;
import org.quorate.protocol.entries.Amendment;
import org.quorate.registrar.MemberRow;
import org.quorate.registrar.RegisterSession;
import org.quorate.registrar.store.KeptEntry;
import org.quorate.registrar.store.Register;

/** Gives the registrar's journal back to the authorities, and her amendments back to the board. */
public record RollRecovery(RegisterSession desk) {
  /** How long a board that may be waiting for its restore gets to show that it runs. */
  private static final Duration PROBE = Duration.ofSeconds(5);

  /**
   * What a repost did, besides filling the authorities.
   *
   * @param boardRuns if not, nothing was posted, and a restore can now take the amendments
   * @param left how many members' changes could still be posted
   */
  public record Reposted(boolean boardRuns, int posted, int left) {}

  /**
   * Fills the authorities that lack the journal, and posts the changes that a running board has
   * lost. It also takes in the {@link BoardOnlyChanges}.
   *
   * @param otherPeople the ids of added members who are not those whose revoked codes have voted
   * @param without the numbers of the authorities that need not answer
   */
  public Reposted repost(Collection<String> otherPeople, Set<Integer> without) throws IOException {
    return RegisterSession.untilDone(
        () -> desk.turns().openToRefill(without), register -> repost(register, otherPeople));
  }

  private Reposted repost(Register register, Collection<String> otherPeople) throws IOException {
    if (!register.file.aside(this::boardRuns)) {
      return new Reposted(false, 0, 0);
    }
    RegisterSession.View view = desk.catchUp(register);
    Problems followed = new Problems();
    for (MemberRow member : new BoardOnlyChanges(register, view.states()).follow()) {
      followed.add(
          DisplayText.quoted(member.id())
              + " had a change of code that the journal had lost. It is now taken from the board.");
    }
    followed.lines().forEach(desk.warn());
    LostAmendments lost = view.lost().amendments();
    List<Chain> open = new ArrayList<>(lost.with(Fate.DUE));
    open.addAll(lost.with(Fate.IN_DOUBT));
    if (view.states().closed() && !open.isEmpty()) {
      throw new IllegalStateException("the election has closed, so its roll cannot be amended.");
    }
    Set<Integer> vouchedFor =
        otherPeople.stream()
            .map(id -> view.lost().additionOf(MemberRow.named(id, "", "").id()))
            .collect(Collectors.toSet());
    int posted = 0;
    int left = 0;
    // Additions go last, and only once no revoked code is left that could vote.
    for (boolean additions : List.of(false, true)) {
      boolean blocked = left > 0;
      List<Chain> chains = open.stream().filter(chain -> chain.adds() == additions).toList();
      List<Chain> allowed =
          chains.stream()
              .filter(chain -> lost.fate(chain) == Fate.DUE || vouchedFor.contains(chain.to()))
              .filter(chain -> !blocked && isWhole(chain, register))
              .toList();
      Set<Amendment> logged = post(allowed, register, view.states().restoredRound());
      posted += logged.size();
      left += (int) chains.stream().filter(chain -> !logged.containsAll(chain.steps())).count();
    }
    return new Reposted(true, posted, left);
  }

  private boolean boardRuns() {
    try {
      var _ = desk.board().highestHead(PROBE);
      var _ = CredentialStates.ask(desk.board(), PROBE);
      return true;
    } catch (IOException noQuorum) {
      return false;
    }
  }

  /** With two registrars, releases before 0.6.0 kept only her own signature. */
  private boolean isWhole(Chain chain, Register register) {
    boolean isWhole = register.journal().entries().keySet().containsAll(chain.steps());
    if (!isWhole) {
      desk.warn()
          .accept(
              "this file lacks the other registrar's signature on a lost change. Have her run this too.");
    }
    return isWhole;
  }

  /**
   * Posts every chain's first step, then every second, and so on. Returns those that were logged.
   */
  private Set<Amendment> post(List<Chain> chains, Register register, long restore)
      throws IOException {
    Set<Amendment> logged = new HashSet<>();
    List<List<Amendment>> rests = chains.stream().map(Chain::steps).toList();
    while (!rests.isEmpty()) {
      for (int from = 0; from < rests.size(); from += AmendmentGroup.MOST) {
        List<byte[]> entries =
            rests.subList(from, Math.min(rests.size(), from + AmendmentGroup.MOST)).stream()
                .map(
                    rest ->
                        requireNonNull(register.journal().entries().get(rest.getFirst())).entry())
                .toList();
        List<KeptEntry> kept = postGroup(entries, register, restore);
        register.keep(kept);
        kept.forEach(one -> logged.add(one.amendment()));
      }
      rests =
          rests.stream()
              .filter(rest -> rest.size() > 1 && logged.contains(rest.getFirst()))
              .map(rest -> rest.subList(1, rest.size()))
              .toList();
    }
    return logged;
  }

  private List<KeptEntry> postGroup(List<byte[]> entries, Register register, long restore)
      throws IOException {
    List<AmendmentGroup.Outcome> outcomes =
        register.file.aside(() -> new AmendmentGroup(desk.board(), entries).post(desk.patience()));
    List<KeptEntry> kept = new ArrayList<>();
    for (int i = 0; i < entries.size(); i++) {
      switch (outcomes.get(i).kind()) {
        case LOGGED -> kept.add(new KeptEntry(entries.get(i), restore, outcomes.get(i).position()));
        case OVER_LIMIT ->
            desk.warn()
                .accept(
                    "a lost change cannot be posted: the board takes no more revocations without a new code.");
        case KEPT_OUT -> {}
      }
    }
    return kept;
  }
}
