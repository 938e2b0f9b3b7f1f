package org.quorate.registrar.store;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.quorate.memberlist.MemberIds;
import org.quorate.protocol.entries.Amendment;
import org.quorate.registrar.DeskProposal;
import org.quorate.registrar.MemberRow;
import org.quorate.registrar.migration.CancelledLetters;
import org.quorate.registrar.migration.SecondCodes;
import org.quorate.registrar.store.Register.Change;
import org.quorate.tlog.Sha256;

/**
 * Where each amendment stands, by the lines of a {@link Register}'s journal. It does no I/O.
 *
 * <p>A change of code is "promised", gets its {@link #ENTRY}, and is then posted. It ends as
 * "refused", or as "held" by the log. Its code then goes through "handing" to {@link #SENT}. A
 * member has at most one pending change, and a spare is promised to at most one. Only earlier
 * releases wrote "recalled" and "copied".
 */
public final class ChangeJournal {
  /** Its fields are the new id, and then those of a change. */
  public static final String RENAMED = "renamed";

  /** The id of a pending change's member, and the one that she is to have once it is logged. */
  static final String RENAMING = "renaming";

  /** The id of a pending change in which an earlier release kept details that her row lacks. */
  static final String CARRIED = "carried";

  /** The next change to activate this spare also cancels her letters. */
  static final String CANCELLING = "cancelling";

  /** The same in an election whose log cannot say so. See {@link CancelledLetters}. */
  static final String VOIDING = "voiding";

  /** A {@link KeptEntry}. */
  static final String ENTRY = "entry";

  /** The index of a spare that is erased. */
  static final String SENT = "sent";

  /** A line of {@link DeskLines}, which says nothing of the roll. */
  static final String DESK = "desk";

  public static final String DOUBTED = "doubted";
  static final String SETTLED = "settled";
  public static final String ASKED = "asked";
  static final String DECIDED = "decided";
  public static final String TWINS = "twins";

  /**
   * The present ids of two records that may be one person's, since the first was not found when the
   * second was made. The pair ends when either id goes to someone else.
   */
  public record Twins(String first, String second, boolean sharedAnId) {
    Twins renamed(String former, String id) {
      return new Twins(
          first.equals(former) ? id : first, second.equals(former) ? id : second, sharedAnId);
    }
  }

  /** By each late member's id, the details with which she was added. */
  private final Map<String, MemberRow> addedAs = new HashMap<>();

  private final List<Twins> twins = new ArrayList<>();

  private final Set<Integer> cancelling = new HashSet<>();
  private final Set<Integer> voiding = new HashSet<>();
  private final Set<Integer> activatedElsewhere = new HashSet<>();
  private final BitSet promised = new BitSet();
  private final Map<String, Change> pending = new LinkedHashMap<>();

  /** The spares that were last promised to newcomers. */
  private final BitSet additions = new BitSet();

  /** Also has the spares of changes that were refused. */
  private final BitSet everPromised = new BitSet();

  /** The spares that the log has activated, and that no command has begun to hand out. */
  private final Set<Integer> held = new HashSet<>();

  /** Those of them that came back from the mail server. */
  private final Set<Integer> returned = new LinkedHashSet<>();

  /** The spares that were held until they were last handed out. */
  private final Set<Integer> handedOnce = new HashSet<>();

  /** The spares that may have gone to an address that their members no longer have. */
  private final Set<Integer> strayed = new HashSet<>();

  /** The spares that the file from which this one was copied may have handed out. */
  private final Set<Integer> copied = new HashSet<>();

  private record Marked(String id, int revoke, int activate) {
    Marked(Change change) {
      this(change.holder().id(), change.holder().index(), change.activate());
    }
  }

  /** What makes the signature on one member's change unlike that on another's. */
  private final Map<Marked, byte[]> marks = new HashMap<>();

  /** By id, the members whose addresses were corrected where the register could not see. */
  private final Map<String, MemberRow> doubted = new HashMap<>();

  private final Map<String, DeskProposal> proposals = new LinkedHashMap<>();

  /** By the index of each code that a change has given or moved, the id that it went to. */
  private final Map<Integer, String> holders = new HashMap<>();

  /** By each id that a member has given up, the one that she has now. */
  private final Map<String, String> renamed = new HashMap<>();

  private final Map<String, String> renaming = new HashMap<>();
  private final Set<String> carried = new HashSet<>();
  private final Set<String> corrected = new HashSet<>();
  private final List<Change> logged = new ArrayList<>();
  private int revocations;

  /** A request that was given up, and the id that it was to give her. Its signature stays good. */
  public record Withdrawn(Change change, String idToBe) {}

  private final Map<Amendment, Withdrawn> withdrawn = new LinkedHashMap<>();

  /** The members whose codes another copy changed. It may have corrected their addresses too. */
  private final Set<String> changedElsewhere = new HashSet<>();

  private int followed;

  private final Map<Amendment, KeptEntry> entries = new LinkedHashMap<>();

  /** The spares of replacements that a lost file had made, and that an export made again. */
  private final Set<Integer> recalled = new HashSet<>();

  public static List<String> fields(Change change) {
    List<String> fields = new ArrayList<>(change.holder().fields(true));
    fields.add(String.valueOf(change.activate()));
    return fields;
  }

  /**
   * Takes the next line, and returns whether it is of a known kind.
   *
   * @param standing is told of a member who now stands otherwise
   */
  public boolean apply(String kind, List<String> fields, Consumer<MemberRow> standing) {
    switch (kind) {
      case RENAMED ->
          rename(MemberRow.read(fields.subList(1, fields.size() - 1)), fields.getFirst(), standing);
      case RENAMING -> renaming.put(fields.get(0), fields.get(1));
      case ENTRY -> {
        KeptEntry kept = KeptEntry.read(fields);
        entries.merge(
            kept.amendment(), kept, (old, _) -> old.isLogged() && !kept.isLogged() ? old : kept);
      }
      case SENT, DESK -> {}
      case CARRIED -> carried.add(fields.getFirst());
      case SETTLED -> {
        doubted.remove(fields.getFirst());
        changedElsewhere.remove(fields.getFirst());
      }
      // Format 4 has "proposed", which lacks what the clerk saw.
      case ASKED, "proposed" -> {
        DeskProposal proposal =
            kind.equals(ASKED) ? DeskProposal.read(fields) : DeskProposal.readUnseen(fields);
        proposals.put(proposal.member().id(), proposal);
      }
      case TWINS -> {
        String first = fields.get(0);
        String second = renamedTo(fields.get(1)).orElse(fields.get(1));
        twins.add(new Twins(first, second, first.equals(fields.get(1) + SecondCodes.FIRST_CODE)));
        leadToFirstCode(second);
      }
      case DECIDED -> proposals.remove(fields.getFirst());
      default -> {
        return applyChange(kind, fields, standing);
      }
    }
    return true;
  }

  private boolean applyChange(String kind, List<String> fields, Consumer<MemberRow> standing) {
    int spare = Integer.parseInt(fields.getLast());
    MemberRow holder = MemberRow.read(fields.subList(0, fields.size() - 1));
    Change change = new Change(holder, spare, cancelling.contains(spare));
    String id = change.holder().id();
    switch (kind) {
      // Formats 1 and 2 have "begun", whose signature has no mark.
      case "promised", "begun" -> {
        if (!holder.hasCode() && !pending.containsKey(id)) {
          endTwinsOf(id);
        }
        promise(change);
        marks.put(new Marked(change), kind.equals("begun") ? new byte[32] : markOf(fields));
      }
      case "withdrawn" -> {
        withdrawn.put(change.amendment(), new Withdrawn(change, idToBe(id)));
        return applyChange("refused", fields, standing);
      }
      case "recalled" -> {
        followed++;
        changedElsewhere.add(id);
        recalled.add(spare);
        return applyChange("promised", fields, standing);
      }
      case "resumed" -> promise(change);
      case "followed" -> {
        followed++;
        activatedElsewhere.add(spare);
        changedElsewhere.add(id);
        return applyChange("promised", fields, standing) && applyChange("logged", fields, standing);
      }
      case "corrected" -> {
        corrected.add(id);
        carried.remove(id);
        if (change.activate() == change.holder().index()) {
          standing.accept(change.holder());
        } else {
          // A newcomer has no row yet. Up to format 4, any member with a pending change got this.
          pending.replace(id, change);
        }
      }
      case DOUBTED -> doubted.put(id, change.holder());
      // Format 1 has "logged" alone, after which the code may have been handed out.
      case "held", "logged" -> {
        logged.add(change);
        if (!change.holder().hasCode()) {
          addedAs.put(id, holder);
          outdateRequestAbout(id);
        } else {
          withdrawn.keySet().removeIf(rival -> rival.revoke() == change.holder().index());
        }
        renamed.remove(id);
        pending.remove(id);
        holders.put(change.activate(), id);
        standing.accept(change.holder().at(change.activate()));
        if (change.activate() == Amendment.NONE) {
          revocations++;
          leadToFirstCode(id);
        } else if (kind.equals("held")) {
          held.add(change.activate());
        }
      }
      case CANCELLING -> cancelling.add(spare);
      case VOIDING -> voiding.add(spare);
      case "copied" -> copied.add(change.activate());
      case "handing" -> {
        returned.remove(change.activate());
        handedOnce.remove(change.activate());
        if (held.remove(change.activate())) {
          handedOnce.add(change.activate());
        }
      }
      case "returned" -> {
        if (handedOnce.remove(change.activate())) {
          held.add(change.activate());
          returned.add(change.activate());
          strayed.remove(change.activate());
        }
      }
      case "strayed" -> strayed.add(change.activate());
      case "refused" -> {
        pending.remove(id);
        leadToFirstCode(id);
        renaming.remove(id);
        setPromised(change, false);
        entries.computeIfPresent(change.amendment(), (_, kept) -> kept.isLogged() ? kept : null);
        copied.remove(change.activate());
        recalled.remove(spare);
        cancelling.remove(spare);
        voiding.remove(spare);
      }
      default -> {
        return false;
      }
    }
    return true;
  }

  /** Once no second code has this id, it counts as given up for that of her first. */
  private void leadToFirstCode(String id) {
    Twins pair = sharingTwins(id).orElse(null);
    if (pair != null && !pending.containsKey(id)) {
      Map<Integer, String> live = new HashMap<>(holders);
      live.remove(Amendment.NONE);
      logged.forEach(change -> live.remove(change.holder().index()));
      if (!live.containsValue(id)) {
        twins.replaceAll(other -> other.equals(pair) ? pair : other.renamed(id, pair.first()));
        giveUp(id, pair.first());
      }
    }
  }

  private void endTwinsOf(String id) {
    twins.removeIf(pair -> pair.first().equals(id) || pair.second().equals(id));
  }

  private void giveUp(String former, String id) {
    renamed.replaceAll((_, now) -> now.equals(former) ? id : now);
    renamed.put(former, id);
  }

  /** The id may now be another person's than the one whom a clerk asked to correct. */
  private void outdateRequestAbout(String id) {
    proposals.computeIfPresent(
        id, (_, asked) -> asked.kind() == DeskProposal.Kind.ADDITION ? asked : asked.outdated());
  }

  private void promise(Change change) {
    pending.put(change.holder().id(), change);
    withdrawn.remove(change.amendment());
    setPromised(change, true);
  }

  private void setPromised(Change change, boolean value) {
    if (change.activate() != Amendment.NONE) {
      promised.set(change.activate(), value);
      everPromised.set(change.activate());
      additions.set(change.activate(), !change.holder().hasCode());
    }
  }

  private void rename(MemberRow member, String id, Consumer<MemberRow> standing) {
    String former = member.id();
    if (doubted.remove(former) != null) {
      doubted.put(id, member.withId(id));
    }
    if (changedElsewhere.remove(former)) {
      changedElsewhere.add(id);
    }
    if (corrected.remove(former)) {
      corrected.add(id);
    }
    renaming.remove(former);
    outdateRequestAbout(id);
    DeskProposal hers = proposals.remove(former);
    if (hers != null) {
      proposals.put(id, hers.withId(id));
    }
    holders.put(member.index(), id);
    renamed.remove(id);
    giveUp(former, id);
    addedAs.compute(id, (_, _) -> addedAs.get(former));
    addedAs.remove(former);
    endTwinsOf(id);
    twins.replaceAll(pair -> pair.renamed(former, id));
    standing.accept(member.at(Amendment.NONE));
    standing.accept(member.withId(id));
  }

  /** The ids whose details were ever corrected. */
  public Set<String> corrected() {
    return Collections.unmodifiableSet(corrected);
  }

  public List<Twins> twins() {
    return Collections.unmodifiableList(twins);
  }

  /** The pair in which this member was added under the other's id. */
  public Optional<Twins> sharingTwins(String second) {
    return twins.stream()
        .filter(pair -> pair.sharedAnId() && pair.second().equals(second))
        .findAny();
  }

  public Optional<MemberRow> addedAs(String id) {
    return Optional.ofNullable(addedAs.get(id));
  }

  public Set<String> givenUp() {
    return Set.copyOf(renamed.keySet());
  }

  /** The ids that members have given up, and that are like this one. */
  public Stream<String> givenUpLike(String id) {
    String likeness = MemberIds.likeness(id);
    return renamed.keySet().stream().filter(former -> MemberIds.likeness(former).equals(likeness));
  }

  /** The id that the last holder of this one has in its place. */
  public Optional<String> renamedTo(String id) {
    return Optional.ofNullable(renamed.get(id));
  }

  /** The id that this member has once any pending change of hers is logged. */
  public String idToBe(String id) {
    return renaming.getOrDefault(id, id);
  }

  /** The member whose pending change is to give her this id. */
  public Optional<String> movingTo(String id) {
    return renaming.keySet().stream().filter(former -> idToBe(former).equals(id)).findAny();
  }

  List<Change> carried() {
    return carried.stream().flatMap(id -> pending(id).stream()).toList();
  }

  public Optional<Change> pending(String id) {
    return Optional.ofNullable(pending.get(id));
  }

  public boolean mayHaveStrayed(int index) {
    return strayed.contains(index);
  }

  public boolean hasCancelled(int spare) {
    return cancelling.contains(spare) || voiding.contains(spare);
  }

  public boolean wasActivatedElsewhere(int spare) {
    return activatedElsewhere.contains(spare);
  }

  public boolean isRecalled(int spare) {
    return recalled.contains(spare);
  }

  /**
   * The amendments that the log has taken, in its order. One whose place is not known is an earlier
   * release's, and so is older than the rest.
   */
  public List<Amendment> loggedInOrder() {
    Set<Amendment> all = new LinkedHashSet<>();
    logged.forEach(change -> all.add(change.amendment()));
    entries.forEach(
        (amendment, kept) -> {
          if (kept.isLogged()) {
            all.add(amendment);
          }
        });
    KeptEntry none = new KeptEntry(new byte[0], 0, 0);
    return all.stream()
        .sorted(Comparator.comparing(one -> entries.getOrDefault(one, none), KeptEntry.AS_LOGGED))
        .toList();
  }

  /** Each entry that has been signed whole, unless its change was given up. */
  public Map<Amendment, KeptEntry> entries() {
    return Collections.unmodifiableMap(entries);
  }

  public boolean isAddition(int index) {
    return additions.get(index);
  }

  /** Whether this new code has never left this file, but may have left its original. */
  public boolean isHeldInCopy(int index) {
    return held.contains(index) && copied.contains(index);
  }

  /** Whether this is a new code that is certain never to have left the file. */
  public boolean isHeld(int index) {
    return held.contains(index) && !copied.contains(index);
  }

  /** The held codes that the mail server did not take, the oldest first. Some may be revoked. */
  public List<Integer> returned() {
    return returned.stream().filter(this::isHeld).toList();
  }

  /** The revocations without a new code that it has begun or seen logged. */
  public long revocations() {
    return revocations
        + pending.values().stream().filter(c -> c.activate() == Amendment.NONE).count();
  }

  /** By member id, the changes that were begun and whose fate has not been recorded. */
  public Map<String, Change> pending() {
    return new LinkedHashMap<>(pending);
  }

  /** In their order. */
  public List<Change> logged() {
    return Collections.unmodifiableList(logged);
  }

  /** The id that this code last went to. */
  public Optional<String> holderOf(int index) {
    return index == Amendment.NONE ? Optional.empty() : Optional.ofNullable(holders.get(index));
  }

  public Map<String, MemberRow> doubted() {
    return Collections.unmodifiableMap(doubted);
  }

  /** By member id, the oldest first. */
  public Map<String, DeskProposal> proposals() {
    return Collections.unmodifiableMap(proposals);
  }

  public List<Withdrawn> withdrawn() {
    return List.copyOf(withdrawn.values());
  }

  public boolean wasChangedElsewhere(String id) {
    return changedElsewhere.contains(id);
  }

  /** How many of another copy's changes it has taken from the board. */
  public int followed() {
    return followed;
  }

  /** The new codes that may have left the file. */
  public BitSet handedOut() {
    BitSet codes = new BitSet();
    logged.stream()
        .map(Change::activate)
        .filter(code -> code != Amendment.NONE && !held.contains(code))
        .forEach(codes::set);
    return codes;
  }

  public BitSet promised() {
    return (BitSet) promised.clone();
  }

  BitSet everPromised() {
    return (BitSet) everPromised.clone();
  }

  private static byte[] markOf(List<String> fields) {
    return Sha256.of(CheckedLines.body("promised", fields));
  }

  byte[] mark(Change change) {
    return requireNonNull(marks.get(new Marked(change)));
  }
}
