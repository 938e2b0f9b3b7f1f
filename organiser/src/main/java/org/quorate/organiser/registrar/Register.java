package org.quorate.organiser.registrar;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.quorate.election.CredentialSeed;
import org.quorate.organiser.DisplayText;
import org.quorate.organiser.members.RollColumns;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.entries.Amendment;
import org.quorate.protocol.roll.Credential;
import org.quorate.protocol.roll.MemberKey;
import org.quorate.tlog.Sha256;

/**
 * The registrar's private file once the codes are out: her signing key, the unsent spares, each
 * member's row and place in the roll, and a journal of amendments. No sent code follows from it. It
 * is locked while open, and every change is on disk when its method returns.
 */
final class Register implements AutoCloseable {
  private static final String KIND = RegisterLines.PLAIN + "3";

  /** The same, without the headings of the ids and the addresses. */
  private static final String KIND_2 = RegisterLines.PLAIN + "2";

  /** As format 2, with none of the list's other columns. */
  private static final String KIND_1 = RegisterLines.PLAIN + "1";

  private static final HexFormat HEX = HexFormat.of();

  /** Written over a spare's secret, in place. */
  private static final String SENT = "-".repeat(32);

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
  private final FileChannel file;
  private final Manifest manifest;
  private final RegisterLines stored;
  private final RegisterStamp stamp;
  private final Predicate<Holder> wanted;
  private final Map<Integer, Spare> unsent = new TreeMap<>();
  private final Set<Integer> promised = new HashSet<>();
  private final Map<String, Change> pending = new LinkedHashMap<>();

  /** The spares that the log has activated, and that no command has begun to hand out. */
  private final Set<Integer> held = new HashSet<>();

  /** The spares that the file from which this one was copied may have handed out. */
  private final Set<Integer> copied = new HashSet<>();

  /** The folders into which files of codes were written. */
  private final SequencedSet<Path> codesFolders = new LinkedHashSet<>();

  /** The members that were asked for, and all that the journal names. */
  private final Map<String, Holder> known = new LinkedHashMap<>();

  /** By member id, what makes the signature on her pending change unlike that on another's. */
  private final Map<String, byte[]> marks = new HashMap<>();

  private @Nullable Credential key;
  private @Nullable MemberKey signer;
  private RollColumns columns = RollColumns.UNKNOWN;
  private boolean mayBeCopy;
  private int revocations;
  private long lines;
  private int members;
  private long end;

  private Register(Path path, FileChannel file, Manifest manifest, Predicate<Holder> wanted) {
    this.stored = new RegisterLines(path);
    this.stamp = new RegisterStamp(path);
    this.wanted = wanted;
    this.path = path;
    this.file = file;
    this.manifest = manifest;
  }

  /** Writes all that comes before the members. {@code registrar} counts from 1. */
  static void writeHead(
      OutputStream out,
      RegisterLines stored,
      Manifest manifest,
      CredentialSeed seed,
      int registrar,
      RollColumns columns)
      throws IOException {
    Definition definition = manifest.definition();
    Credential key = seed.credential(definition.registrarIndex(registrar));
    List<String> head =
        new ArrayList<>(
            List.of(manifest.idHex(), String.valueOf(key.member()), HEX.formatHex(key.secret())));
    Stream.concat(Stream.of(columns.id(), columns.email()), columns.others().stream())
        .forEach(heading -> head.add(CheckedLines.escape(heading)));
    out.write(stored.encode(KIND, head));
    int first = definition.members();
    for (Credential spare :
        seed.credentials(IntStream.range(first, first + definition.spares()).toArray())) {
      out.write(spareLine(stored, spare.member(), HEX.formatHex(spare.secret())));
    }
  }

  static byte[] memberLine(RegisterLines stored, Holder holder) {
    return stored.encode("member", holder.fields(false));
  }

  /** Says in which folder a file of codes is. */
  static byte[] codesLine(RegisterLines stored, Path codes) throws IOException {
    return stored.encode("codes", List.of(CheckedLines.escape(folderOf(codes).toString())));
  }

  private static Path folderOf(Path file) throws IOException {
    return file.resolveSibling(".").toRealPath();
  }

  private static byte[] spareLine(RegisterLines stored, int index, String secret) {
    return stored.encode("spare", List.of(String.valueOf(index), secret));
  }

  /** Waits for any other command that has it open, and keeps the wanted members in memory. */
  static Register open(Path path, Manifest manifest, Predicate<Holder> wanted) throws IOException {
    if (!RegisterLines.isRegister(path)) {
      throw new IllegalArgumentException(
          path + " is not the file that `quorate roll issue` leaves. Issue the codes first.");
    }
    FileChannel file = RegisterLines.openAlone(path);
    try {
      Register register = new Register(path, file, manifest, wanted);
      register.end = register.stored.read(file, register::take);
      if (register.members != manifest.definition().members()) {
        throw register.damaged();
      }
      register.mayBeCopy = register.hasChangeUnderWay() && !register.stamp.isCurrent();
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
      case KIND, KIND_2, KIND_1 -> {
        if (!fields.getFirst().equals(manifest.idHex())) {
          throw new IllegalArgumentException(path + " belongs to another election.");
        }
        key = Credential.of(manifest, Integer.parseInt(fields.get(1)), HEX.parseHex(fields.get(2)));
        signer = MemberKey.derive(manifest, List.of(key)).getFirst();
        List<String> all = CheckedLines.unescape(fields.subList(3, fields.size()));
        columns =
            line.getFirst().equals(KIND)
                ? new RollColumns(all.get(0), all.get(1), all.subList(2, all.size()))
                : new RollColumns("", "", all);
      }
      case "spare" -> {
        if (!fields.get(1).equals(SENT)) {
          unsent.put(
              Integer.valueOf(fields.get(0)), new Spare(offset, HEX.parseHex(fields.get(1))));
        }
      }
      case "member" -> {
        members++;
        Holder holder = Holder.read(fields, columns.others());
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
    Change change =
        new Change(
            Holder.read(fields.subList(0, fields.size() - 1)), Integer.parseInt(fields.getLast()));
    String id = change.holder().id();
    switch (kind) {
      // Formats 1 and 2 have "begun", whose signature has no mark.
      case "promised", "begun" -> {
        pending.put(id, change);
        promised.add(change.activate());
        marks.put(
            id, kind.equals("begun") ? new byte[32] : Sha256.of(CheckedLines.body(kind, fields)));
      }
      case "corrected" -> {
        if (pending.replace(id, change) == null) {
          known.put(id, change.holder());
        }
      }
      // Format 1 has "logged" alone, after which the code may have been handed out.
      case "held", "logged" -> {
        pending.remove(id);
        known.put(id, change.holder().at(change.activate()));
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
        promised.remove(change.activate());
        copied.remove(change.activate());
      }
      default -> throw damaged();
    }
  }

  private IllegalArgumentException damaged() {
    return new IllegalArgumentException(
        "%s is damaged at line %d. Restore its latest backup.".formatted(path, lines));
  }

  /** The credential whose key signs amendments. */
  Credential key() {
    if (key == null) {
      throw damaged();
    }
    return key;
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
    return change
        .amendment()
        .sign(manifest, requireNonNull(signer), requireNonNull(marks.get(change.holder().id())));
  }

  RollColumns columns() {
    return columns;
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
            pending.values().stream().map(Change::holder)));
  }

  /** Someone who is not in the file, with an empty cell for each of the list's columns. */
  Holder newcomer(String id) {
    return new Holder(Amendment.NONE, id, "", "", "", Details.blank(columns.others()));
  }

  /** By member id, the changes that were begun and whose fate has not been recorded. */
  Map<String, Change> pending() {
    return new LinkedHashMap<>(pending);
  }

  /** The spares that no change has taken, lowest first. */
  Stream<Integer> freeSpares() {
    return unsent.keySet().stream().filter(index -> !promised.contains(index));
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
    for (Holder member : members) {
      Change begun = pending.get(member.id());
      changes.add(new Change(member, begun == null ? member.index() : begun.activate()));
    }
    append("corrected", changes);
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
    if (mayBeCopy) {
      Stream<Change> logged =
          known.values().stream().filter(m -> isHeld(m.index())).map(m -> new Change(m, m.index()));
      append("copied", Stream.concat(pending.values().stream(), logged).toList());
      mayBeCopy = false;
      sync();
    }
  }

  /** Whether this new code has never left this file, but may have left its original. */
  boolean isHeldInCopy(int index) {
    return held.contains(index) && copied.contains(index);
  }

  /** Call it before a file of codes is written. */
  void writing(Path codes) throws IOException {
    if (!codesFolders.contains(folderOf(codes))) {
      beginWriting();
      end += write(end, codesLine(stored, codes));
      codesFolders.add(folderOf(codes));
      sync();
    }
  }

  /** From wherever it has written codes, and from its own folder. */
  MailedAddresses mailed() throws IOException {
    SequencedSet<Path> folders = new LinkedHashSet<>(codesFolders);
    folders.add(folderOf(path.toRealPath()));
    return MailedAddresses.in(folders, manifest);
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

  void refused(List<Change> changes) throws IOException {
    append("refused", changes);
  }

  private void append(String kind, List<Change> changes) throws IOException {
    if (changes.isEmpty()) {
      return;
    }
    beginWriting();
    for (Change change : changes) {
      List<String> fields = new ArrayList<>(change.holder().fields(true));
      fields.add(String.valueOf(change.activate()));
      end += write(end, stored.encode(kind, fields));
      apply(kind, fields);
    }
    sync();
  }

  /** Overwrites the secrets of whichever of these are unsent spares. */
  void erase(Collection<Integer> indexes) throws IOException {
    beginWriting();
    for (int index : indexes) {
      Spare spare = unsent.remove(index);
      if (spare != null) {
        write(spare.offset(), spareLine(stored, index, SENT));
      }
    }
    sync();
  }

  private void beginWriting() throws IOException {
    if (!mayBeCopy) {
      stamp.announce(end);
    }
    file.truncate(end);
  }

  /** Only a file with a change under way needs a stamp. */
  private void sync() throws IOException {
    file.force(true);
    if (mayBeCopy || !hasChangeUnderWay()) {
      stamp.remove();
    } else {
      stamp.renew();
    }
  }

  private boolean hasChangeUnderWay() {
    return !pending.isEmpty() || !held.isEmpty();
  }

  private int write(long offset, byte[] bytes) throws IOException {
    for (ByteBuffer left = ByteBuffer.wrap(bytes); left.hasRemaining(); ) {
      file.write(left, offset + left.position());
    }
    return bytes.length;
  }

  /** Visits everyone as she stands now: the list's members in its order, then those added. */
  void forEachMember(Visitor visitor) throws IOException {
    Map<String, Holder> left = new LinkedHashMap<>(known);
    stored.read(
        file,
        (_, line) -> {
          if (!line.isEmpty() && line.getFirst().equals("member")) {
            Holder changed = left.remove(line.get(2));
            visitor.visit(
                changed != null
                    ? changed
                    : Holder.read(line.subList(1, line.size()), columns.others()));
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
