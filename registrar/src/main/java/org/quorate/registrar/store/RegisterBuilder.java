package org.quorate.registrar.store;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.quorate.base.Futures;
import org.quorate.base.Ownership;
import org.quorate.base.SecretDraft;
import org.quorate.election.CredentialSeed;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.roll.Credential;
import org.quorate.registrar.MemberRow;

/**
 * Builds a whole register: its spares and members, and then its journal. Its file has no name, so
 * the system frees it however the process ends.
 */
public final class RegisterBuilder implements AutoCloseable {
  public static final int MEMBERS_AT_ONCE = 8192;
  private static final Duration BATCH_LIMIT = Duration.ofMinutes(10);

  private final FileChannel file;

  /** The storer owns its connection while it has a batch. The caller gets it from {@link #idle}. */
  private final RegisterTables tables;

  private final ChangeJournal journal = new ChangeJournal();
  private final List<MemberRow> waiting = new ArrayList<>();
  private final ExecutorService storer = Executors.newSingleThreadExecutor();

  /** SQLite stores one batch of members while the caller reads the next. */
  private CompletableFuture<Void> storing = CompletableFuture.allOf();

  private long members;
  private boolean merged;

  /** {@code target} is where the register is to go. */
  public RegisterBuilder(Path target, List<String> head, RegisterKey key) throws IOException {
    Path scratch = Path.of(target + ".building");
    Files.deleteIfExists(scratch);
    file = Ownership.SECRET.open(scratch);
    Database database;
    try {
      database = new Database(scratch);
      database.run("PRAGMA journal_mode = OFF");
    } finally {
      Files.delete(scratch);
    }
    database.run("PRAGMA synchronous = OFF");
    // A page that SQLite splits would otherwise keep copies of the spares that moved out of it.
    database.run("PRAGMA secure_delete = ON");
    database.run("BEGIN");
    tables = RegisterTables.create(target, database, key, head);
    // Small pieces of the index are sorted within the core's cache, and merged before its first
    // use.
    mergeIndexAt(0, 256);
  }

  /** Sets the numbers of pieces from which SQLite merges them bit by bit, and all at once. */
  private void mergeIndexAt(int gradually, int atOnce) throws IOException {
    String setting = "INSERT INTO terms (terms, rank) VALUES (?, ?)";
    tables.database.run(setting, "automerge", gradually);
    tables.database.run(setting, "crisismerge", atOnce);
  }

  public void spare(int index, String secret) throws IOException {
    idle().addSpare(index, secret);
  }

  public void spares(Definition definition, CredentialSeed seed) throws IOException {
    int first = definition.members();
    for (Credential spare :
        seed.credentials(IntStream.range(first, first + definition.spares()).toArray())) {
      spare(spare.member(), HexFormat.of().formatHex(spare.secret()));
    }
  }

  public void member(MemberRow member) throws IOException {
    waiting.add(member);
    if (waiting.size() == MEMBERS_AT_ONCE) {
      handOver();
    }
  }

  private void handOver() throws IOException {
    List<RegisterTables.Row> rows = waiting.parallelStream().map(tables::row).toList();
    waiting.clear();
    RegisterTables free = idle();
    long first = members + 1;
    members += rows.size();
    storing = CompletableFuture.runAsync(() -> store(free, first, rows), storer);
  }

  /** The tables, once the storer has done with them. */
  private RegisterTables idle() throws IOException {
    Futures.awaitIo(storing, BATCH_LIMIT);
    return tables;
  }

  private static void store(RegisterTables tables, long first, List<RegisterTables.Row> rows) {
    try {
      for (int i = 0; i < rows.size(); i++) {
        tables.add(first + i, rows.get(i));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void flush() throws IOException {
    if (!waiting.isEmpty()) {
      handOver();
    }
    RegisterTables whole = idle();
    if (!merged) {
      whole.keyByIds();
      whole.database.run("INSERT INTO terms (terms) VALUES ('optimize')");
      mergeIndexAt(4, 16); // SQLite's defaults
      merged = true;
    }
  }

  /** Takes a line that the members' rows have followed already. */
  public void copyLine(String kind, List<String> fields) throws IOException {
    if (!journal.apply(kind, fields, _ -> {})) {
      throw tables.damaged();
    }
    idle().append(kind, fields);
  }

  /**
   * Gives the register the current format, in which the authorities keep its journal. That is
   * quickest before it has members.
   */
  public void addTransactions() throws IOException {
    idle().addTransactions();
  }

  /** Gives it the format and any transactions of the old file. */
  void copyTransactions(RegisterTables old) throws IOException {
    if (old.hasTransactions()) {
      addTransactions();
      new TransactionRows(old).copyTo(idle());
    }
  }

  /** Takes a line and has the rows follow it. Returns whether it is of a known kind. */
  public boolean journal(String kind, List<String> fields) throws IOException {
    flush();
    List<MemberRow> changed = new ArrayList<>();
    boolean known = journal.apply(kind, fields, changed::add);
    tables.append(kind, fields);
    for (MemberRow member : changed) {
      tables.put(member);
    }
    return known;
  }

  /** Visits each member as she is to stand once any pending change of hers is logged. */
  public void forEachMember(Consumer<Register.Change> visitor) throws IOException {
    flush();
    tables.forEachMember(
        member ->
            visitor.accept(journal.pending(member.id()).orElse(Register.Change.none(member))));
  }

  /**
   * Marks each pending change that has other details than its member's row, as earlier formats
   * allowed. {@link Register} takes them from there, since it knows which cells belong to the code.
   */
  public void markCarriedDetails() throws IOException {
    flush();
    for (Register.Change change : journal.pending().values()) {
      MemberRow member = change.holder();
      if (member.hasCode() && tables.find(member.id()).filter(member::isStoredLike).isEmpty()) {
        copyLine(ChangeJournal.CARRIED, List.of(member.id()));
      }
    }
  }

  /** Writes nothing unless the key of ids and the index each have every member. */
  public void writeTo(SecretDraft draft) throws IOException {
    flush();
    if (tables.database.number("SELECT count(id) FROM members INDEXED BY ids") < members
        || !tables.unindexed().isEmpty()) {
      throw new IllegalStateException(
          "the registrar's new file lacks members, so it was not written.");
    }
    tables.database.run("COMMIT");
    Channels.newInputStream(file).transferTo(draft.stream());
  }

  @Override
  public void close() throws IOException {
    storer.close();
    try (file) {
      tables.close();
    }
  }
}
