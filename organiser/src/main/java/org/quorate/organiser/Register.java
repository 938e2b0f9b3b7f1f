package org.quorate.organiser;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.quorate.election.CredentialSeed;
import org.quorate.election.KeyFile;
import org.quorate.protocol.Amendment;
import org.quorate.protocol.Credential;
import org.quorate.protocol.Definition;
import org.quorate.protocol.Manifest;

/**
 * The registrar's private file once the codes are out: her signing key, the unsent spares, each
 * member's place in the roll, and a journal of amendments. No sent code follows from it. It is
 * locked while open, and every change is on disk when its method returns.
 */
final class Register implements AutoCloseable {
  private static final String KIND = "quorate-register/1";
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
  private final Set<String> wantedKeys = new HashSet<>();
  private final Map<Integer, Spare> unsent = new TreeMap<>();
  private final Set<Integer> promised = new HashSet<>();
  private final Map<String, Change> pending = new LinkedHashMap<>();

  /** The members that were asked for, any with a like id, and all that the journal names. */
  private final Map<String, Holder> known = new LinkedHashMap<>();

  private @Nullable Credential key;
  private long lines;
  private int members;
  private long end;

  private Register(Path path, FileChannel file, Manifest manifest) {
    this.path = path;
    this.file = file;
    this.manifest = manifest;
  }

  /** Writes all that comes before the members. {@code registrar} counts from 1. */
  static void writeHead(OutputStream out, Manifest manifest, CredentialSeed seed, int registrar)
      throws IOException {
    Definition definition = manifest.definition();
    Credential key = seed.credential(definition.registrarIndex(registrar));
    out.write(
        CheckedLines.encode(
            KIND,
            List.of(manifest.idHex(), String.valueOf(key.member()), HEX.formatHex(key.secret()))));
    int first = definition.members();
    for (Credential spare :
        seed.credentials(IntStream.range(first, first + definition.spares()).toArray())) {
      out.write(spareLine(spare.member(), HEX.formatHex(spare.secret())));
    }
  }

  static void writeMember(OutputStream out, Holder holder) throws IOException {
    out.write(CheckedLines.encode("member", holder.fields()));
  }

  private static byte[] spareLine(int index, String secret) {
    return CheckedLines.encode("spare", List.of(String.valueOf(index), secret));
  }

  static boolean isRegister(Path path) throws IOException {
    try (InputStream in = Files.newInputStream(path)) {
      return new String(in.readNBytes(KIND.length()), US_ASCII).equals(KIND);
    }
  }

  /** Waits for any other command that has it open, and reads what it holds about these ids. */
  static Register open(Path path, Manifest manifest, Collection<String> ids) throws IOException {
    if (!isRegister(path)) {
      throw new IllegalArgumentException(
          path + " is not the file that `quorate roll issue` leaves. Issue the codes first.");
    }
    KeyFile.requirePrivate(path, "the registrar's secret");
    FileChannel file = FileChannel.open(path, READ, WRITE);
    try {
      file.lock();
      Register register = new Register(path, file, manifest);
      ids.forEach(id -> register.wantedKeys.add(Repeats.idKey(id)));
      register.end = CheckedLines.read(file, register::take);
      if (register.members != manifest.definition().members()) {
        throw register.damaged();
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
      case KIND -> {
        if (!fields.getFirst().equals(manifest.idHex())) {
          throw new IllegalArgumentException(path + " belongs to another election.");
        }
        key = Credential.of(manifest, Integer.parseInt(fields.get(1)), HEX.parseHex(fields.get(2)));
      }
      case "spare" -> {
        if (!fields.get(1).equals(SENT)) {
          unsent.put(
              Integer.valueOf(fields.get(0)), new Spare(offset, HEX.parseHex(fields.get(1))));
        }
      }
      case "member" -> {
        members++;
        if (!wantedKeys.isEmpty() && wantedKeys.contains(Repeats.idKey(fields.get(1)))) {
          known.put(fields.get(1), Holder.read(fields));
        }
      }
      default -> apply(line.getFirst(), fields);
    }
  }

  private void apply(String kind, List<String> fields) {
    Change change = new Change(Holder.read(fields), Integer.parseInt(fields.getLast()));
    String id = change.holder().id();
    switch (kind) {
      case "begun" -> {
        pending.put(id, change);
        promised.add(change.activate());
      }
      case "logged" -> {
        pending.remove(id);
        known.put(id, change.holder().at(change.activate()));
      }
      case "refused" -> {
        pending.remove(id);
        promised.remove(change.activate());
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

  /** The member with exactly this id, if it was one of those asked for. */
  Optional<Holder> find(String id) {
    return Optional.ofNullable(known.get(id));
  }

  /**
   * By {@link Repeats#idKey}, members who hold a code, among them all that resemble those asked
   * for.
   */
  Map<String, Holder> byLikeness() {
    Map<String, Holder> like = new HashMap<>();
    known.values().stream()
        .filter(Holder::hasCode)
        .forEach(holder -> like.put(Repeats.idKey(holder.id()), holder));
    return like;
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
    append("begun", changes);
  }

  void logged(List<Change> changes) throws IOException {
    append("logged", changes);
  }

  void refused(List<Change> changes) throws IOException {
    append("refused", changes);
  }

  private void append(String kind, List<Change> changes) throws IOException {
    if (changes.isEmpty()) {
      return;
    }
    file.truncate(end);
    for (Change change : changes) {
      List<String> fields = new ArrayList<>(change.holder().fields());
      fields.add(String.valueOf(change.activate()));
      end += write(end, CheckedLines.encode(kind, fields));
      apply(kind, fields);
    }
    file.force(true);
  }

  /** Overwrites the secrets of whichever of these are unsent spares. */
  void erase(Collection<Integer> indexes) throws IOException {
    for (int index : indexes) {
      Spare spare = unsent.remove(index);
      if (spare != null) {
        write(spare.offset(), spareLine(index, SENT));
      }
    }
    file.force(true);
  }

  private int write(long offset, byte[] bytes) throws IOException {
    for (ByteBuffer left = ByteBuffer.wrap(bytes); left.hasRemaining(); ) {
      file.write(left, offset + left.position());
    }
    return bytes.length;
  }

  /** Visits everyone who holds a code now: the list's members in its order, then those added. */
  void forEachMember(Visitor visitor) throws IOException {
    Map<String, Holder> left = new LinkedHashMap<>(known);
    Visitor ifHasCode =
        holder -> {
          if (holder.hasCode()) {
            visitor.visit(holder);
          }
        };
    CheckedLines.read(
        file,
        (_, line) -> {
          if (!line.isEmpty() && line.getFirst().equals("member")) {
            Holder changed = left.remove(line.get(2));
            ifHasCode.visit(changed != null ? changed : Holder.read(line.subList(1, line.size())));
          }
        });
    for (Holder added : left.values()) {
      ifHasCode.visit(added);
    }
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
