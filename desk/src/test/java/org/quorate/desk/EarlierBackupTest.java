package org.quorate.desk;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.quorate.registrar.OpenRoll.assertRefused;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.election.ElectionFolder;
import org.quorate.lab.fixture.MemoryJournals;
import org.quorate.net.Network;
import org.quorate.net.Unreachable;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.entries.Amendment;
import org.quorate.protocol.journal.Transaction;
import org.quorate.registrar.MemberRow;
import org.quorate.registrar.NoNodes;
import org.quorate.registrar.RegisterSession;
import org.quorate.registrar.changes.Corrector;
import org.quorate.registrar.store.Database;

/** The register, backup and desk that release 0.6.0 left, each with a change under way. */
class EarlierBackupTest {
  @TempDir Path dir;
  private Path secret;
  private MemoryJournals authorities;
  private Manifest manifest;

  @BeforeEach
  void unpack() throws Exception {
    String archive = "../testdata/version-3-release-0.6.0/election.tar.gz";
    String[] tar = {"tar", "xzf", archive, "-C", dir.toString()};
    assertEquals(0, new ProcessBuilder(tar).start().waitFor());
    secret = dir.toRealPath().resolve("registrar/roll.secret");
    String madeIn = Files.readString(dir.resolve("made-in")).strip();
    Path note = Path.of(secret + ".backed-up");
    Files.writeString(note, Files.readString(note).replace(madeIn, dir.toRealPath().toString()));
    ElectionFolder election = ElectionFolder.open(dir.resolve("election"));
    manifest = election.manifest();
    authorities = new MemoryJournals(manifest, election);
  }

  private RegisterSession desk(Path file) throws IOException {
    Network network = authorities.around(new NoNodes());
    return RegisterSession.of(
        dir.resolve("election"), file, network, Duration.ofMinutes(1), _ -> {});
  }

  private List<String> staffOf(Path file) throws IOException {
    BookJournal journal = new BookJournal(file, InstantSource.system(), _ -> {});
    journal.use(desk(file));
    assertEquals("", journal.tryToLevel());
    try (StaffStore book = new StaffStore(file, InstantSource.system())) {
      assertTrue(book.last(StaffStore.Act.CORRECT_DETAILS, "6").isPresent());
      return book.staff().stream().map(Staff::name).toList();
    }
  }

  private static List<String> rows(Path file, String table) throws IOException {
    try (Database register = new Database(file)) {
      return register.list("SELECT line FROM " + table, row -> row.getString(1));
    }
  }

  @Test
  void theyOpenWholeAndEveryOlderCopyCatchesUp() throws IOException {
    Path backup = dir.resolve("safe/roll.secret");
    List<String> members = rows(backup, "members");
    List<String> spares = rows(backup, "spares");
    List<String> lines = rows(backup, "journal");
    assertNotEquals(members, rows(secret, "members"));

    for (Path copy : List.of(secret, dir.resolve("registrar/issued.secret"), backup)) {
      assertEquals(List.of("olive"), staffOf(copy));
      assertEquals(members, rows(copy, "members"));
      assertEquals(spares, rows(copy, "spares"));
      assertEquals(lines, rows(copy, "journal").subList(0, lines.size()));
    }
    for (String gone : List.of(".backed-up", ".stamp", ".desk.backup")) {
      assertFalse(Files.exists(Path.of(secret + gone)), gone);
    }
  }

  @Test
  void theUpgradeIndexesEveryName() throws IOException {
    desk(secret)
        .using(
            register -> {
              List<MemberRow> members = new ArrayList<>();
              register.forEachMember(members::add);
              members.removeIf(member -> member.name().isEmpty());
              assertFalse(members.isEmpty());
              for (MemberRow member : members) {
                assertTrue(
                    register.withNameLike("Dr " + member.name()).contains(member), member.name());
              }
              return true;
            });
  }

  @Test
  void theAuthoritiesGetTheFourLoggedAmendmentsAndThenTheUnansweredOne() throws IOException {
    var _ = staffOf(secret);
    List<Amendment> listed = new ArrayList<>();
    try (Database register = new Database(secret)) {
      register.each(
          "SELECT bytes FROM transactions ORDER BY number",
          row -> {
            for (byte[] entry : Transaction.claimed(row.getBytes(1)).entries()) {
              listed.add(
                  Amendment.decode(manifest, ElectionFolder.open(dir.resolve("election")), entry));
            }
            return true;
          });
    }
    assertEquals(
        List.of(12, Amendment.NONE, 13, 14, 15), listed.stream().map(Amendment::activate).toList());
  }

  @Test
  void theBackupMustBeAttachedOrGivenUp() throws IOException {
    Files.move(dir.resolve("safe"), dir.resolve("away"));
    byte[] before = Files.readAllBytes(secret);
    assertRefused("If it is lost, delete", () -> desk(secret).turns().migrate());
    assertArrayEquals(before, Files.readAllBytes(secret));

    Files.delete(Path.of(secret + ".backed-up"));
    var _ = new Corrector(desk(secret), null).run(MemberRow.named("7", "Corrected", ""));

    Path newer = dir.resolve("away/roll.secret");
    assertRefused("upgraded first", () -> new Corrector(desk(newer), null).run());
  }

  @Test
  void anUpgradeThatIsCutShortIsFinishedByTheNextCommand() throws IOException {
    AtomicInteger left = new AtomicInteger();
    authorities.intercept(
        (_, deliver) ->
            left.getAndDecrement() > 0
                ? deliver.get()
                : CompletableFuture.failedFuture(Unreachable.refusal("killed")));
    BookJournal journal = new BookJournal(secret, InstantSource.system(), _ -> {});
    int requests = 0;
    do {
      assertTrue(requests < 100, "it never ends");
      left.set(requests++);
      journal.use(desk(secret));
    } while (!journal.tryToLevel().isEmpty());

    left.set(Integer.MAX_VALUE);
    assertEquals(List.of("olive"), staffOf(dir.resolve("registrar/issued.secret")));
  }
}
