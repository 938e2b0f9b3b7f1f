package org.quorate.organiser.registrar;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.quorate.client.orders.AmendmentList;
import org.quorate.organiser.DisplayText;
import org.quorate.organiser.members.RollColumns;
import org.quorate.organiser.registrar.RegisterFormat.Head;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.entries.Amendment;
import org.quorate.protocol.roll.Credential;
import org.quorate.tlog.TreeHead;

/**
 * The registrar's private file once the codes are out: her signing key, the unsent spares, each
 * member's row and place in the roll, and a journal of amendments. No sent code follows from it. It
 * is locked while open, and every change but {@link #rename} is on disk when its method returns.
 */
final class Register implements AutoCloseable {
  /** An amendment for a member. {@code holder} has the index that it revokes. */
  record Change(Holder holder, int activate) {
    Amendment amendment() {
      return new Amendment(holder.index(), activate);
    }
  }

  interface Visitor {
    void visit(Holder holder) throws IOException;
  }

  private record Spare(long offset, byte[] secret) {}

  private final Path path;
  private final RegisterFile file;
  private final Manifest manifest;
  private final Predicate<Holder> wanted;
  private final Map<Integer, Spare> unsent = new TreeMap<>();
  private final ChangeJournal journal = new ChangeJournal();

  /** The folders into which files of codes were written. */
  private final SequencedSet<Path> codesFolders = new LinkedHashSet<>();

  /** The members that were asked for, and all that the journal names. */
  private final Map<String, Holder> known = new LinkedHashMap<>();

  /** Lines that are in effect here, and go before the next that is appended. */
  private final List<byte[]> unwritten = new ArrayList<>();

  private @Nullable Head head;
  private long lines;
  private int members;

  private Register(Path path, RegisterFile file, Manifest manifest, Predicate<Holder> wanted) {
    this.wanted = wanted;
    this.path = path;
    this.file = file;
    this.manifest = manifest;
  }

  /** Waits for any other command that has it open, and keeps the wanted members in memory. */
  static Register open(Path path, Manifest manifest, Predicate<Holder> wanted) throws IOException {
    if (!RegisterLines.isRegister(path)) {
      throw new IllegalArgumentException(
          path + " is not the file that `quorate roll issue` leaves. Issue the codes first.");
    }
    RegisterFile file = new RegisterFile(path);
    try {
      Register register = new Register(path, file, manifest, wanted);
      file.read(register::take);
      if (register.members != manifest.definition().members()) {
        throw register.damaged();
      }
      if (register.journal.hasChangeUnderWay()) {
        file.checkStamp();
      }
      return register;
    } catch (IOException | RuntimeException e) {
      file.close();
      throw e;
    }
  }

  private void take(long offset, List<String> line) {
    lines++;
    if (line.isEmpty()) {
      // A spare whose erasure was torn is as good as erased.
      if (lines == 1 || lines > 1 + manifest.definition().spares()) {
        throw damaged();
      }
      return;
    }
    List<String> fields = line.subList(1, line.size());
    switch (line.getFirst()) {
      case RegisterFormat.KIND, RegisterFormat.KIND_2, RegisterFormat.KIND_1 -> {
        if (!fields.getFirst().equals(manifest.idHex())) {
          throw new IllegalArgumentException(path + " belongs to another election.");
        }
        head = Head.read(line.getFirst(), fields, manifest);
      }
      case "spare" -> {
        if (!fields.get(1).equals(RegisterFormat.SENT)) {
          unsent.put(
              Integer.valueOf(fields.get(0)),
              new Spare(offset, RegisterFormat.HEX.parseHex(fields.get(1))));
        }
      }
      case "member" -> {
        members++;
        Holder holder = Holder.read(fields, columns().others());
        if (wanted.test(holder)) {
          known.put(holder.id(), holder);
        }
      }
      case "codes" -> codesFolders.add(Path.of(CheckedLines.unescape(fields).getFirst()));
      case String later when lines == 1 ->
          throw new IllegalArgumentException(
              "%s has the format %s. Use a newer Quorate."
                  .formatted(path, DisplayText.quoted(later)));
      default -> apply(line.getFirst(), fields);
    }
  }

  private void apply(String kind, List<String> fields) {
    if (!journal.apply(kind, fields, holder -> known.put(holder.id(), holder))) {
      throw damaged();
    }
  }

  private IllegalArgumentException damaged() {
    return new IllegalArgumentException(
        "%s is damaged at line %d. Restore its latest backup.".formatted(path, lines));
  }

  private Head head() {
    if (head == null) {
      throw damaged();
    }
    return head;
  }

  /** The credential whose key signs amendments. */
  Credential key() {
    return head().key();
  }

  ChangeJournal journal() {
    return journal;
  }

  /** Which of two registrars keeps this file, or 1 for the only one. */
  int number() {
    return key().member() == manifest.definition().registrarIndex(1) ? 1 : 2;
  }

  /**
   * Her signature on a pending change. An amendment does not name the member, but this differs for
   * each, so the log shows whether it was this file that got a spare or a copy of it.
   */
  byte[] signature(Change change) {
    return change.amendment().sign(manifest, head().signer(), journal.mark(change));
  }

  RollColumns columns() {
    return head().columns();
  }

  /** Reads the file again, and keeps these members in memory too. */
  void remember(Predicate<Holder> more) throws IOException {
    forEachMember(
        holder -> {
          if (more.test(holder)) {
            known.putIfAbsent(holder.id(), holder);
          }
        });
  }

  /** Those asked for and those in the journal who hold a code, by its index. */
  Map<Integer, Holder> byCode() {
    Map<Integer, Holder> holders = new HashMap<>();
    known.values().stream().filter(Holder::hasCode).forEach(one -> holders.put(one.index(), one));
    return holders;
  }

  /**
   * Has a member stand at her older code, since the board will never take her from there to the
   * newer. That is in memory alone. It does nothing if her id has gone on to another code.
   */
  void putBack(Holder member, int newer, int older) throws IOException {
    if (find(member.id()).filter(now -> now.index() == newer).isPresent()) {
      known.put(member.id(), member.at(older));
      refused(journal.pending(member.id()).stream().toList());
    }
  }

  /** Every amendment that she has signed and not seen refused. */
  AmendmentList list(Optional<TreeHead> copy) {
    List<AmendmentList.Signed> all = new ArrayList<>();
    for (Change change : journal.logged()) {
      all.add(new AmendmentList.Signed(change.amendment(), true, signature(change)));
    }
    for (Change change : journal.pending().values()) {
      all.add(new AmendmentList.Signed(change.amendment(), false, signature(change)));
    }
    return new AmendmentList(number(), copy, all);
  }

  byte[] sign(AmendmentList list) {
    return list.encode(manifest, head().signer());
  }

  /**
   * Gives a member another id, with the code that she has. The file gets that with the next change,
   * so a command that is refused leaves her id as it was.
   */
  void rename(Holder member, String id) {
    List<String> fields = new ArrayList<>(List.of(id));
    fields.addAll(ChangeJournal.fields(new Change(member, member.index())));
    unwritten.add(file.stored.encode(ChangeJournal.RENAMED, fields));
    apply(ChangeJournal.RENAMED, fields);
  }

  /** Reads the whole file. */
  boolean hasAnyone(Predicate<Holder> such) throws IOException {
    boolean[] found = {false};
    forEachMember(holder -> found[0] |= such.test(holder));
    return found[0];
  }

  /** The member with exactly this id, if it was one of those asked for. */
  Optional<Holder> find(String id) {
    return Optional.ofNullable(known.get(id));
  }

  /** Those asked for and those in the journal who hold a code, or are about to. */
  Likeness likeness() {
    return new Likeness(
        Stream.concat(
            known.values().stream().filter(Holder::hasCode),
            journal.pending().values().stream().map(Change::holder)));
  }

  /** Someone who is not in the file, with an empty cell for each of the list's columns. */
  Holder newcomer(String id) {
    return new Holder(Amendment.NONE, id, "", "", "", Details.blank(columns().others()));
  }

  /** The spares that no change has taken, lowest first. */
  Stream<Integer> freeSpares() {
    return unsent.keySet().stream().filter(index -> !journal.isPromised(index));
  }

  /** The credential at this index, if it is a spare that has not been sent. */
  Optional<Credential> unsent(int index) {
    return Optional.ofNullable(unsent.get(index))
        .map(spare -> Credential.of(manifest, index, spare.secret()));
  }

  /** Call it before the amendments are signed, so that no spare is ever promised twice. */
  void begin(List<Change> changes) throws IOException {
    append("promised", changes);
  }

  /** New details for members whose change is pending, or whose new code is not yet erased. */
  void correct(List<Holder> members) throws IOException {
    List<Change> changes = new ArrayList<>();
    Map<String, Change> pending = journal.pending();
    for (Holder member : members) {
      Change begun = pending.get(member.id());
      changes.add(new Change(member, begun == null ? member.index() : begun.activate()));
    }
    append("corrected", changes);
  }

  /** Their addresses are meant, whatever a file of their earlier codes has. */
  void addressed(AddressKind kind, List<Holder> members) throws IOException {
    append(kind.given, members.stream().map(m -> new Change(m, m.index())).toList());
  }

  void logged(List<Change> changes) throws IOException {
    append("held", changes);
  }

  /** Call it before these members' new codes leave. From then on someone may know them. */
  void handing(List<Holder> members) throws IOException {
    append("handing", members.stream().map(m -> new Change(m, m.index())).toList());
  }

  /** If this is a copy, notes that the original may finish every change that is under way. */
  void noteIfCopy() throws IOException {
    if (file.mayBeCopy()) {
      Stream<Change> logged =
          known.values().stream()
              .filter(m -> journal.isHeld(m.index()))
              .map(m -> new Change(m, m.index()));
      append("copied", Stream.concat(journal.pending().values().stream(), logged).toList());
      file.trusted();
      file.sync(journal.hasChangeUnderWay());
    }
  }

  /** Call it before a file of codes is written. */
  void writing(Path codes) throws IOException {
    if (!codesFolders.contains(RegisterFormat.folderOf(codes))) {
      file.beginWriting();
      file.append(RegisterFormat.codesLine(file.stored, codes));
      codesFolders.add(RegisterFormat.folderOf(codes));
      file.sync(journal.hasChangeUnderWay());
    }
  }

  /** From wherever it has written codes, and from its own folder. */
  MailedAddresses mailed() throws IOException {
    SequencedSet<Path> folders = new LinkedHashSet<>(codesFolders);
    folders.add(RegisterFormat.folderOf(path.toRealPath()));
    return MailedAddresses.in(folders, manifest);
  }

  void refused(List<Change> changes) throws IOException {
    append("refused", changes);
  }

  private void append(String kind, List<Change> changes) throws IOException {
    if (changes.isEmpty()) {
      return;
    }
    file.beginWriting();
    while (!unwritten.isEmpty()) {
      file.append(unwritten.removeFirst());
    }
    for (Change change : changes) {
      List<String> fields = ChangeJournal.fields(change);
      file.append(file.stored.encode(kind, fields));
      apply(kind, fields);
    }
    file.sync(journal.hasChangeUnderWay());
  }

  /** Overwrites the secrets of whichever of these are unsent spares. */
  void erase(Collection<Integer> indexes) throws IOException {
    file.beginWriting();
    for (int index : indexes) {
      Spare spare = unsent.remove(index);
      if (spare != null) {
        file.overwrite(
            spare.offset(), RegisterFormat.spareLine(file.stored, index, RegisterFormat.SENT));
      }
    }
    file.sync(journal.hasChangeUnderWay());
  }

  private static boolean isMembers(List<String> line) {
    return !line.isEmpty() && line.getFirst().equals("member");
  }

  /** Visits everyone as she stands now: the list's members in its order, then those added. */
  void forEachMember(Visitor visitor) throws IOException {
    Map<String, Holder> left = new LinkedHashMap<>(known);
    file.readAgain(
        (_, line) -> {
          if (isMembers(line)) {
            Holder changed = left.remove(line.get(2));
            visitor.visit(
                changed != null
                    ? changed
                    : Holder.read(line.subList(1, line.size()), columns().others()));
          }
        });
    for (Holder added : left.values()) {
      visitor.visit(added);
    }
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
