package org.quorate.registrar.store;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.quorate.base.Require;
import org.quorate.boardclient.reading.CredentialStates;
import org.quorate.memberlist.Banding;
import org.quorate.memberlist.RollColumns;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.entries.Amendment;
import org.quorate.protocol.roll.Credential;
import org.quorate.registrar.DeskProposal;
import org.quorate.registrar.Details;
import org.quorate.registrar.MemberRow;
import org.quorate.registrar.RegisterSession;
import org.quorate.registrar.migration.SecondCodes;
import org.quorate.registrar.search.Likeness;
import org.quorate.registrar.search.MemberSearch;

/**
 * The registrar's private file once the codes are out: her signing key, the unsent spares, each
 * member's row and place in the roll, and a journal of amendments. No sent code follows from it. It
 * is locked while open, except {@link RegisterAccess#aside}. It is a cache of the {@link
 * StoredJournal}, which has every change when its method returns.
 *
 * <p>A member's row alone has her details. A pending change gives her no more than a code, its
 * section and weight, and perhaps an id, and only once the log has it.
 */
public final class Register implements AutoCloseable {
  /**
   * An amendment for a member. {@code holder} has the index that it revokes. Her details in it mark
   * the signature, and {@link #after} has the current ones.
   */
  public record Change(MemberRow holder, int activate, boolean cancels) {
    public Change(MemberRow holder, int activate) {
      this(holder, activate, false);
    }

    /** For a line of the journal that is about her, and changes no code. */
    static Change none(MemberRow member) {
      return new Change(member, member.index());
    }

    public Amendment amendment() {
      return new Amendment(holder.index(), activate, cancels);
    }

    public void markIn(CredentialStates states) {
      if (holder.hasCode()) {
        states.revoked().set(holder.index());
      }
      if (activate != Amendment.NONE) {
        states.activated().set(activate);
      }
    }
  }

  public interface Visitor {
    void visit(MemberRow holder) throws IOException;
  }

  public final RegisterAccess file;
  public final RegistrarKey signer;
  private final Manifest manifest;
  public final Banding banding;

  /** By id, the older code of each member who was {@link #putBack} in this turn. */
  private final Map<String, Integer> olderCodes = new HashMap<>();

  Register(RegisterAccess file, Manifest manifest) {
    this.file = file;
    this.manifest = manifest;
    banding = Banding.of(manifest.definition());
    signer = new RegistrarKey(this, file.tables().head, manifest);
  }

  public ChangeJournal journal() {
    return file.journal();
  }

  public RollColumns columns() {
    return RegisterFormat.columns(file.tables().head);
  }

  /**
   * Has a member stand at her older code, since the board will never take her from there to the
   * newer. That is in memory alone. It does nothing if her id has gone on to another code.
   */
  public void putBack(MemberRow member, int newer, int older) throws IOException {
    if (find(member.id()).filter(now -> now.index() == newer).isPresent()) {
      olderCodes.put(member.id(), older);
      if (!file.onlyReads()) {
        refused(journal().pending(member.id()).stream().toList());
      }
    }
  }

  /**
   * Gives a member another id. If a change of hers is pending, she gets it when that is logged, and
   * never if it is refused.
   */
  public void rename(String former, String id) throws IOException {
    if (journal().pending(former).isPresent()) {
      file.atOnce(() -> file.append(ChangeJournal.RENAMING, List.of(former, id)));
      return;
    }
    List<String> fields = new ArrayList<>(List.of(id));
    fields.addAll(ChangeJournal.fields(Change.none(row(former).orElseThrow())));
    file.atOnce(() -> file.append(ChangeJournal.RENAMED, fields));
  }

  /** The member with exactly this id. */
  public Optional<MemberRow> find(String id) {
    return row(id).map(this::current);
  }

  private Optional<MemberRow> row(String id) {
    try {
      return file.tables().find(id);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Her details once this pending change is logged, at the index that it revokes. */
  public MemberRow after(Change change) {
    MemberRow promised = change.holder();
    if (!promised.hasCode()) {
      return promised;
    }
    MemberRow now = row(promised.id()).orElseThrow(file.tables()::damaged).at(promised.index());
    return moves(change) ? now.placedAs(promised, banding) : now;
  }

  public boolean isMoving(String id) {
    return journal().pending(id).filter(this::moves).isPresent();
  }

  private boolean moves(Change change) {
    return change.holder().hasCode()
        && change.activate() != Amendment.NONE
        && banding.bandAt(change.activate()) != banding.bandAt(change.holder().index());
  }

  /**
   * Has the authorities store the lines of an earlier release's file. That kept no line for an
   * erased spare, and no entry for a change whose receipt it had not seen.
   */
  void storeEarlierLines() throws IOException {
    if (!file.hasUnstoredLines()) {
      return;
    }
    Definition definition = manifest.definition();
    List<KeptEntry> signed =
        Stream.concat(journal().logged().stream(), journal().pending().values().stream())
            .filter(change -> definition.registrars() == 1)
            .filter(change -> !journal().entries().containsKey(change.amendment()))
            .filter(
                change ->
                    journal()
                        .pending(change.holder().id())
                        .filter(change::equals)
                        .filter(one -> SecondCodes.bars(this, one))
                        .isEmpty())
            .map(change -> change.amendment().encode(List.of(signer.signature(change))))
            .map(entry -> new KeptEntry(entry, 0, 0))
            .toList();
    file.atOnce(
        () -> {
          keep(signed);
          for (int i = 0; i < definition.spares(); i++) {
            if (!isUnsent(definition.members() + i)) {
              file.append(ChangeJournal.SENT, List.of(String.valueOf(definition.members() + i)));
            }
          }
        });
  }

  /**
   * Puts into their rows the details that an earlier release kept in pending changes, or under a
   * second code.
   */
  void takeCarriedDetails() throws IOException {
    correct(journal().carried().stream().map(Change::holder).toList());
    correct(SecondCodes.firstRowsBehind(this));
  }

  /** The members whose details were ever corrected, by their codes' places in the roll. */
  public Map<Integer, MemberRow> correctedByIndex() {
    Map<Integer, MemberRow> members = new HashMap<>();
    for (String id : journal().corrected()) {
      find(id).ifPresent(member -> members.put(member.index(), member));
    }
    return members;
  }

  /** Keyed, if the file has a passphrase. */
  public String hashOf(String text) {
    return HexFormat.of().formatHex(file.tables().key.ofId(text));
  }

  /** Empty if nobody has this id. */
  public String nameOf(String id) {
    return find(id).map(MemberRow::name).orElse("");
  }

  /** Her record as {@link #correct} is to change it. */
  public MemberRow correctable(String id) {
    addition(id).ifPresent(_ -> SecondCodes.requireNoTwin(this, id));
    return addition(id)
        .map(Change::holder)
        .orElseGet(() -> row(RegisterSession.require(this, id).id()).orElseThrow());
  }

  private Optional<Change> addition(String id) {
    return journal().pending(id).filter(change -> !change.holder().hasCode());
  }

  /**
   * Refuses new details that name another section or weight than her code, or a newcomer's, has.
   */
  public void requireSameBand(MemberRow member) {
    MemberRow earlier =
        addition(member.id())
            .map(Change::holder)
            .or(() -> row(member.id()).filter(MemberRow::hasCode))
            .orElse(null);
    if (earlier == null) {
      var _ = member.band(banding);
      return;
    }
    member
        .at(addition(member.id()).map(Change::activate).orElse(member.index()))
        .requireNoMoveFrom(earlier, banding);
  }

  /** All who have this one of {@link Likeness#termsOf}. */
  public Stream<MemberRow> with(String term) {
    try {
      return file.tables().with(term).stream().map(this::current);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public MemberSearch.Found search(String query, int most) throws IOException {
    MemberSearch.Found found = MemberSearch.find(query, file.tables(), most, Integer.MAX_VALUE);
    return new MemberSearch.Found(
        found.members().stream().map(this::current).toList(), found.hasMore());
  }

  public List<MemberRow> withAnySpelling(String query) throws IOException {
    return MemberSearch.withAnySpelling(query, file.tables()).stream().map(this::current).toList();
  }

  public List<MemberRow> withNameLike(String name) throws IOException {
    return file.tables().withNameLike(name).stream().map(this::current).toList();
  }

  public Map<String, Integer> olderCodes() {
    return Map.copyOf(olderCodes);
  }

  private MemberRow current(MemberRow stored) {
    return stored.at(olderCodes.getOrDefault(stored.id(), stored.index()));
  }

  /** Someone who is not in the file, with an empty cell for each of the list's columns. */
  public MemberRow newcomer(String id) {
    return new MemberRow(Amendment.NONE, id, "", "", "", Details.blank(columns().others()));
  }

  /** The record that an addition builds on. A new person under a former id inherits nothing. */
  public MemberRow beforeAddition(MemberRow asked) {
    return find(asked.id())
        .filter(_ -> journal().renamedTo(asked.id()).isEmpty())
        .filter(earlier -> earlier.hasCode() || asked.mayBe(earlier))
        .orElse(newcomer(asked.id()));
  }

  /** The spares that no change has taken. */
  public BitSet freeSpares() {
    BitSet free = unsentSpares();
    free.andNot(journal().promised());
    return free;
  }

  /**
   * The first of two registrars requests each spare only once. The second may have used it, on a
   * log that was then lost.
   */
  public BitSet sparesToOffer() {
    BitSet free = freeSpares();
    if (signer.number() < manifest.definition().registrars()) {
      free.andNot(journal().everPromised());
    }
    return free;
  }

  public BitSet unsentSpares() {
    return (BitSet) file.unsent().clone();
  }

  /** Whether this index is of a spare that has not been erased. */
  public boolean isUnsent(int index) {
    return index != Amendment.NONE && file.unsent().get(index);
  }

  public Credential spare(int index) throws IOException {
    return Credential.of(manifest, index, HexFormat.of().parseHex(file.tables().spare(index)));
  }

  /** Whether an amendment can say that it cancels letters. */
  public boolean logCancels() {
    return manifest.definition().paperVersion() > 1;
  }

  /** Refuses to cancel letters where none has an envelope. */
  public void requirePaper() {
    Require.that(
        manifest.definition().paperVoting().isPresent(),
        "this election takes no paper ballots, so any new code cancels her letter.");
  }

  /** Call it with {@link #begin}, for changes that cancel letters outside the log. */
  public void voidLetters(List<Change> changes) throws IOException {
    append(ChangeJournal.VOIDING, changes);
  }

  /** Call it before the amendments are signed, so that no spare is ever promised twice. */
  public void begin(List<Change> changes) throws IOException {
    append(ChangeJournal.CANCELLING, changes.stream().filter(Change::cancels).toList());
    append("promised", changes);
  }

  /**
   * Stores new details, which hold from now on. Only a section or weight that a pending change is
   * to give her waits for that. A new code that may have gone to her old address is marked so.
   */
  public void correct(List<MemberRow> members) throws IOException {
    List<Change> changes = new ArrayList<>();
    List<Change> strayed = new ArrayList<>();
    List<MemberRow> rows = new ArrayList<>();
    members.forEach(member -> SecondCodes.firstRowAfter(this, member).ifPresent(rows::add));
    rows.addAll(members);
    for (MemberRow member : rows) {
      addition(member.id()).ifPresent(begun -> changes.add(new Change(member, begun.activate())));
      MemberRow earlier = row(member.id()).orElse(null);
      if (earlier != null) {
        boolean isMoving = isMoving(member.id());
        changes.add(
            Change.none(
                (isMoving ? member.untilMovedFrom(earlier, banding) : member).at(earlier.index())));
        if (isUnsent(earlier.index())
            && !journal().isHeld(earlier.index())
            && !member.hasAddressesOf(earlier)) {
          strayed.add(Change.none(earlier));
        }
      }
    }
    append("strayed", strayed);
    append("corrected", changes);
  }

  /** These members have been given an address, so theirs are in doubt no more. */
  public void settle(List<MemberRow> members) throws IOException {
    for (MemberRow member : members) {
      if (journal().doubted().containsKey(member.id())
          || journal().wasChangedElsewhere(member.id())) {
        file.atOnce(() -> file.append(ChangeJournal.SETTLED, List.of(member.id())));
      }
    }
  }

  /** A member has at most one proposal. */
  public void propose(DeskProposal proposal) throws IOException {
    file.atOnce(() -> file.append(ChangeJournal.ASKED, proposal.fields()));
  }

  /** Ends the proposal for this member, whether it was carried out or not. */
  public void decide(String id) throws IOException {
    file.atOnce(() -> file.append(ChangeJournal.DECIDED, List.of(id)));
  }

  /** Those of these whose fate is still not recorded, each as it stands now. */
  public List<Change> stillPending(List<Change> changes) {
    return changes.stream()
        .flatMap(
            one ->
                journal()
                    .pending(one.holder().id())
                    .filter(now -> now.amendment().equals(one.amendment()))
                    .stream())
        .toList();
  }

  public void logged(List<Change> posted) throws IOException {
    List<Change> changes = stillPending(posted);
    if (!changes.isEmpty()) {
      file.atOnce(
          () -> {
            for (Change change : changes) {
              String id = change.holder().id();
              append("held", List.of(new Change(after(change), change.activate())));
              olderCodes.remove(id);
              if (!journal().idToBe(id).equals(id)) {
                rename(id, journal().idToBe(id));
              }
            }
          });
    }
  }

  /** Call it before these members' new codes leave. From then on someone may know them. */
  public void handing(List<MemberRow> members) throws IOException {
    if (!members.isEmpty()) {
      append("handing", members.stream().map(Change::none).toList());
    }
  }

  /** Undoes {@link #handing}, for a code that is certain not to have left after all. */
  public void returned(MemberRow member) throws IOException {
    if (isUnsent(member.index())) {
      append("returned", List.of(Change.none(member)));
    }
  }

  public void refused(List<Change> changes) throws IOException {
    append("refused", stillPending(changes));
  }

  /** Gives up pending changes that the log could still take. */
  public void withdraw(List<Change> changes) throws IOException {
    append("withdrawn", changes);
  }

  /** Records that the log took a withdrawn change after all, in place of any later one. */
  public void loggedAfterAll(ChangeJournal.Withdrawn one) throws IOException {
    String id = one.change().holder().id();
    String next = one.idToBe();
    file.atOnce(
        () -> {
          refused(journal().pending(id).stream().toList());
          append(
              ChangeJournal.CANCELLING, one.change().cancels() ? List.of(one.change()) : List.of());
          append("resumed", List.of(one.change()));
          if (find(next).filter(MemberRow::hasCode).isEmpty()
              && journal().pending(next).isEmpty()
              && journal().movingTo(next).isEmpty()) {
            rename(id, next);
          }
          logged(List.of(one.change()));
        });
  }

  /**
   * Records her amendment, which the board has and the journal had lost. Returns her at her new
   * code.
   */
  public MemberRow follow(MemberRow member, Amendment step) throws IOException {
    boolean isPlaced = !member.hasCode() || moves(new Change(member, step.activate()));
    MemberRow placed = isPlaced ? member.placedAt(step.activate(), banding) : member;
    List<Change> change = List.of(new Change(placed, step.activate()));
    file.atOnce(
        () -> {
          refused(journal().pending(member.id()).stream().toList());
          append(ChangeJournal.CANCELLING, step.cancels() ? change : List.of());
          append("followed", change);
          erase(List.of(member.index(), step.activate()));
        });
    return placed.at(step.activate());
  }

  /** Stores these whole entries, so that they may be posted in this order. */
  public void willPost(List<byte[]> entries) throws IOException {
    file.atOnce(
        () -> {
          keep(entries.stream().map(entry -> new KeptEntry(entry, 0, 0)).toList());
          file.willPost(entries.stream().map(Amendment::claimed).toList());
        });
  }

  public void keep(List<KeptEntry> entries) throws IOException {
    if (!entries.isEmpty()) {
      file.atOnce(
          () -> {
            for (KeptEntry entry : entries) {
              file.append(ChangeJournal.ENTRY, entry.fields());
            }
          });
    }
  }

  private void append(String kind, List<Change> changes) throws IOException {
    if (!changes.isEmpty()) {
      file.atOnce(
          () -> {
            for (Change change : changes) {
              file.append(kind, ChangeJournal.fields(change));
            }
          });
    }
  }

  /**
   * Overwrites the secrets of whichever of these are unsent spares, in every copy that catches up.
   */
  public void erase(Collection<Integer> indexes) throws IOException {
    List<Integer> spares = indexes.stream().filter(this::isUnsent).toList();
    if (!spares.isEmpty()) {
      file.atOnce(
          () -> {
            for (int index : spares) {
              file.append(ChangeJournal.SENT, List.of(String.valueOf(index)));
            }
          });
    }
  }

  /** Visits everyone as she stands now: the list's members in its order, then those added. */
  public void forEachMember(Visitor visitor) throws IOException {
    file.tables().forEachMember(member -> visitor.visit(current(member)));
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
