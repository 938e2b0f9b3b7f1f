package org.quorate.organiser.registrar;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.quorate.organiser.members.MemberIds;
import org.quorate.organiser.registrar.Register.Change;
import org.quorate.protocol.entries.Amendment;
import org.quorate.tlog.Sha256;

/** Where each amendment stands, by the lines of a {@link Register}'s journal. It does no I/O. */
final class ChangeJournal {
  /** The one line that has a field before those of a change: the new id. */
  static final String RENAMED = "renamed";

  private final Set<Integer> promised = new HashSet<>();
  private final Map<String, Change> pending = new LinkedHashMap<>();

  /** The spares that were promised to a change which was then refused. */
  private final Set<Integer> released = new HashSet<>();

  /** The spares that the log has activated, and that no command has begun to hand out. */
  private final Set<Integer> held = new HashSet<>();

  /** The spares that the file from which this one was copied may have handed out. */
  private final Set<Integer> copied = new HashSet<>();

  private record Marked(String id, int revoke, int activate) {
    Marked(Change change) {
      this(change.holder().id(), change.holder().index(), change.activate());
    }
  }

  /** What makes the signature on one member's change unlike that on another's. */
  private final Map<Marked, byte[]> marks = new HashMap<>();

  /** By member id, the indexes of her earlier codes. */
  private final Map<String, List<Integer>> revoked = new HashMap<>();

  private record Address(AddressKind kind, String id) {}

  /** How many of its member's earlier codes had given way when it was last given. */
  private final Map<Address, Integer> codesBefore = new HashMap<>();

  /** Those that a pending change gives. */
  private final Set<Address> giving = new HashSet<>();

  /** By each id that a member has given up, the one that she has now. */
  private final Map<String, String> renamed = new HashMap<>();

  private final List<Change> logged = new ArrayList<>();
  private int revocations;

  static List<String> fields(Change change) {
    List<String> fields = new ArrayList<>(change.holder().fields(true));
    fields.add(String.valueOf(change.activate()));
    return fields;
  }

  /**
   * Takes the next line, and returns whether it is of a known kind.
   *
   * @param standing is told of a member who now stands otherwise
   */
  boolean apply(String kind, List<String> fields, Consumer<Holder> standing) {
    if (kind.equals(RENAMED)) {
      rename(Holder.read(fields.subList(1, fields.size() - 1)), fields.getFirst(), standing);
      return true;
    }
    Change change =
        new Change(
            Holder.read(fields.subList(0, fields.size() - 1)), Integer.parseInt(fields.getLast()));
    String id = change.holder().id();
    switch (kind) {
      // Formats 1 and 2 have "begun", whose signature has no mark.
      case "promised", "begun" -> {
        pending.put(id, change);
        promised.add(change.activate());
        // Those formats do not say whether a change gave an address.
        if (kind.equals("begun")) {
          giving.addAll(addressesOf(id));
        }
        marks.put(
            new Marked(change),
            kind.equals("begun") ? new byte[32] : Sha256.of(CheckedLines.body(kind, fields)));
      }
      case "corrected" -> {
        if (pending.replace(id, change) == null) {
          standing.accept(change.holder());
        }
      }
      case "addressed" -> give(new Address(AddressKind.EMAIL, id));
      case "moved" -> give(new Address(AddressKind.POSTAL, id));
      // Format 1 has "logged" alone, after which the code may have been handed out.
      case "held", "logged" -> {
        logged.add(change);
        renamed.remove(id);
        pending.remove(id);
        if (change.holder().hasCode()) {
          revoked.computeIfAbsent(id, _ -> new ArrayList<>()).add(change.holder().index());
        }
        for (Address address : addressesOf(id)) {
          if (giving.remove(address)) {
            give(address);
          }
        }
        standing.accept(change.holder().at(change.activate()));
        if (change.activate() == Amendment.NONE) {
          revocations++;
        } else if (kind.equals("held")) {
          held.add(change.activate());
        }
      }
      case "copied" -> copied.add(change.activate());
      case "handing" -> held.remove(change.activate());
      case "refused" -> {
        pending.remove(id);
        addressesOf(id).forEach(giving::remove);
        promised.remove(change.activate());
        released.add(change.activate());
        copied.remove(change.activate());
      }
      default -> {
        return false;
      }
    }
    return true;
  }

  /** Her earlier codes, and what is known of her addresses, go with her. */
  private void rename(Holder member, String id, Consumer<Holder> standing) {
    String former = member.id();
    revoked.compute(id, (_, _) -> revoked.get(former));
    revoked.remove(former);
    for (AddressKind kind : AddressKind.values()) {
      Integer before = codesBefore.remove(new Address(kind, former));
      codesBefore.compute(new Address(kind, id), (_, _) -> before);
    }
    renamed.remove(id);
    renamed.replaceAll((_, now) -> now.equals(former) ? id : now);
    renamed.put(former, id);
    standing.accept(member.at(Amendment.NONE));
    standing.accept(member.withId(id));
  }

  /** The ids that members have given up, and that are like this one. */
  Stream<String> givenUpLike(String id) {
    String likeness = MemberIds.likeness(id);
    return renamed.keySet().stream().filter(former -> MemberIds.likeness(former).equals(likeness));
  }

  /** The id that the last holder of this one has in its place. */
  Optional<String> renamedTo(String id) {
    return Optional.ofNullable(renamed.get(id));
  }

  Optional<Change> pending(String id) {
    return Optional.ofNullable(pending.get(id));
  }

  /** Whether this new code has never left this file, but may have left its original. */
  boolean isHeldInCopy(int index) {
    return held.contains(index) && copied.contains(index);
  }

  /** Whether this is a new code that is certain never to have left the file. */
  boolean isHeld(int index) {
    return held.contains(index) && !copied.contains(index);
  }

  /** The revocations without a new code that it has begun or seen logged. */
  long revocations() {
    return revocations
        + pending.values().stream().filter(c -> c.activate() == Amendment.NONE).count();
  }

  /** By member id, the changes that were begun and whose fate has not been recorded. */
  Map<String, Change> pending() {
    return new LinkedHashMap<>(pending);
  }

  /** In their order. */
  List<Change> logged() {
    return Collections.unmodifiableList(logged);
  }

  boolean hasChangeUnderWay() {
    return !pending.isEmpty() || !held.isEmpty();
  }

  /** The indexes of all the codes that she has had. */
  List<Integer> codesOf(Holder member) {
    List<Integer> all = new ArrayList<>(revoked.getOrDefault(member.id(), List.of()));
    if (member.hasCode()) {
      all.add(member.index());
    }
    return all;
  }

  /** Those of them that she has had since the help desk was last given her address. */
  List<Integer> codesSince(AddressKind kind, Holder member) {
    int before = codesBefore.getOrDefault(new Address(kind, member.id()), 0);
    return codesOf(member).stream().skip(before).toList();
  }

  private static List<Address> addressesOf(String id) {
    return Stream.of(AddressKind.values()).map(kind -> new Address(kind, id)).toList();
  }

  private void give(Address address) {
    if (pending.containsKey(address.id)) {
      giving.add(address);
    } else {
      codesBefore.put(address, revoked.getOrDefault(address.id, List.of()).size());
    }
  }

  boolean isPromised(int spare) {
    return promised.contains(spare);
  }

  boolean wasReleased(int spare) {
    return released.contains(spare);
  }

  byte[] mark(Change change) {
    return requireNonNull(marks.get(new Marked(change)));
  }
}
