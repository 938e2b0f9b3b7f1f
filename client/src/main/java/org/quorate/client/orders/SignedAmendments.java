package org.quorate.client.orders;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.quorate.base.Require;
import org.quorate.client.reading.CredentialStates;
import org.quorate.protocol.entries.Amendment;

/** The registrars' {@link AmendmentList}s put together, from which a log gets back what it lost. */
public final class SignedAmendments {
  private final int registrars;

  /** By registrar. The surest come first, and then as the last registrar has them. */
  private final Map<Amendment, SortedMap<Integer, byte[]>> signatures = new LinkedHashMap<>();

  private final Set<Amendment> logged = new HashSet<>();
  private final Set<Amendment> givenUp = new HashSet<>();

  public SignedAmendments(int registrars, List<AmendmentList> lists) {
    this.registrars = registrars;
    Require.that(
        lists.stream().map(AmendmentList::registrar).distinct().count() == lists.size(),
        "one registrar's list of amendments is given twice.");
    record Item(int registrar, AmendmentList.Signed one) {}
    lists.stream()
        .flatMap(list -> list.amendments().stream().map(one -> new Item(list.registrar(), one)))
        .sorted(
            Comparator.comparingInt((Item item) -> doubtOf(item.one))
                .thenComparingInt(item -> -item.registrar))
        .forEachOrdered(item -> add(item.registrar, item.one));
  }

  /** An entry as the log had it comes before a new signature, which may be for another member. */
  private static int doubtOf(AmendmentList.Signed one) {
    return !one.logged() ? 2 : one.others().isEmpty() ? 1 : 0;
  }

  private void add(int registrar, AmendmentList.Signed one) {
    SortedMap<Integer, byte[]> onIt =
        signatures.computeIfAbsent(one.amendment(), _ -> new TreeMap<>());
    onIt.putIfAbsent(registrar, one.signature());
    one.others().ifPresent(theirs -> onIt.putIfAbsent(AmendmentList.otherThan(registrar), theirs));
    if (one.givenUp()) {
      givenUp.add(one.amendment());
    }
    if (one.logged()) {
      logged.add(one.amendment());
    }
  }

  /**
   * Those that a registrar saw logged, and those that may have been: a board can fail between
   * logging one and answering. The former come first, so that no other takes their room under a
   * cap. But none comes before the one that activates its code.
   */
  public List<Amendment> history(CredentialStates log) {
    List<Amendment> all =
        signatures.keySet().stream()
            .filter(one -> logged.contains(one) || (isWhole(one) && isOpen(one, log)))
            .toList();
    Map<Integer, Amendment> bySpare = new HashMap<>();
    all.forEach(one -> bySpare.putIfAbsent(one.activate(), one));
    bySpare.remove(Amendment.NONE);
    Set<Amendment> seen = new HashSet<>();
    List<Amendment> ordered = new ArrayList<>();
    for (Amendment one : all) {
      int place = ordered.size();
      for (Amendment step = one;
          step != null && seen.add(step);
          step = bySpare.get(step.revoke())) {
        ordered.add(place, step);
      }
    }
    return ordered;
  }

  private boolean isOpen(Amendment one, CredentialStates log) {
    return !givenUp.contains(one) && !LostAmendments.isBarred(one, log);
  }

  /** Whether a registrar saw it logged. */
  public boolean wasLogged(Amendment one) {
    return logged.contains(one);
  }

  /** How many the log could take, but some registrar's list lacks and none saw logged. */
  public long unanswered(CredentialStates log) {
    return signatures.keySet().stream()
        .filter(one -> !logged.contains(one) && !isWhole(one) && isOpen(one, log))
        .count();
  }

  /** Whether every registrar's signature on it is here. */
  public boolean isWhole(Amendment one) {
    return signaturesOn(one).size() == registrars;
  }

  /** The log's entry for one that is whole. */
  public byte[] entry(Amendment one) {
    return one.encode(signaturesOn(one));
  }

  private List<byte[]> signaturesOn(Amendment one) {
    return List.copyOf(signatures.getOrDefault(one, new TreeMap<>()).values());
  }

  /** False if the log has an amendment that no list has. They are then from old copies. */
  public boolean accountFor(CredentialStates log) {
    BitSet revoked = (BitSet) log.revoked().clone();
    BitSet activated = (BitSet) log.activated().clone();
    for (Amendment one : signatures.keySet()) {
      if (one.revoke() != Amendment.NONE) {
        revoked.clear(one.revoke());
      }
      if (one.activate() != Amendment.NONE) {
        activated.clear(one.activate());
      }
    }
    return revoked.isEmpty() && activated.isEmpty();
  }
}
