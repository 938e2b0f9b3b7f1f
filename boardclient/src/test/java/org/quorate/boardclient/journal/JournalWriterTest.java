package org.quorate.boardclient.journal;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.quorate.boardclient.journal.Registrars.line;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.boardclient.journal.Registrars.File;
import org.quorate.lab.fixture.MemoryJournals;
import org.quorate.net.Unreachable;
import org.quorate.protocol.journal.Contents;
import org.quorate.protocol.journal.JournalRequest;
import org.quorate.protocol.journal.TermClaim;
import org.quorate.protocol.journal.Transaction;

/** What a registrar sees of each fault at the authorities. */
class JournalWriterTest {
  private static Registrars registrars;

  private final MemoryJournals authorities = registrars.authorities();
  private final File file = new File();
  private final Random random = new Random(1);
  private Instant now = Instant.EPOCH;

  @BeforeAll
  static void setUp(@TempDir Path folder) throws IOException {
    registrars = new Registrars(folder);
  }

  private JournalWriter writer(File on) {
    return registrars.writer(authorities, on, () -> now, random);
  }

  private JournalWriter wrote(File on, String... lines) throws IOException {
    JournalWriter writer = writer(on);
    writer.claim();
    for (String text : lines) {
      writer.append(line(text));
    }
    return writer;
  }

  private static IntStream numbers(int first, int last) {
    return IntStream.rangeClosed(first, last);
  }

  @Test
  void copiesThatOnlyReadWriteNothing() throws IOException {
    writer(file).refresh();
    assertEquals(List.of(), authorities.records(1, 1));
    JournalWriter first = wrote(file, "one");
    File other = new File();
    writer(other).refresh();
    first.claim();
    first.append(line("two"));
    writer(other).refresh();

    assertEquals(List.of("one", "two"), other.lines());
    assertEquals(3, other.size());
  }

  @Test
  void aWriterThatWasOvertakenStoresNothingUntilItHasCaughtUp() throws IOException {
    JournalWriter first = wrote(file, "one");
    wrote(new File(), "two");

    assertThrows(JournalWriter.Superseded.class, () -> first.append(line("stale")));
    first.claim();
    first.append(line("three"));
    assertEquals(List.of("one", "two", "three"), file.lines());
  }

  @Test
  void threeAuthoritiesMayHangAndAFourthStopsChanges() throws IOException {
    wrote(file, "one");
    authorities.intercept((j, deliver) -> j <= 3 ? new CompletableFuture<>() : deliver.get());
    JournalWriter writer = wrote(file, "two", "three", "four", "five", "six");
    authorities.intercept((_, deliver) -> deliver.get());
    numbers(1, 4).forEach(authorities::stop);

    assertThrows(JournalWriter.Unavailable.class, writer::claim);
    assertEquals("six", file.lines().getLast());
  }

  @Test
  void aRunningWriterRefillsEmptiedAuthoritiesWithManyPages() throws IOException {
    JournalWriter writer = wrote(file);
    for (int i = 0; i < 3; i++) {
      writer.append(new Contents(List.of(), List.of(), new byte[Contents.MAX_BYTES]));
    }
    numbers(1, 3).forEach(authorities::empty);
    writer.append(line("one"));
    now = now.plusSeconds(60);
    writer.append(line("two"));
    writer.claim();
    numbers(5, 7).forEach(authorities::empty);

    File fresh = new File();
    wrote(fresh);
    assertEquals(file.lines(), fresh.lines());
  }

  @Test
  void fourEmptiedAuthoritiesNeedHerWordAndEveryAnswerOrName() throws IOException {
    wrote(file, "one");
    numbers(1, 4).forEach(authorities::empty);
    assertThrows(JournalWriter.JournalLost.class, () -> wrote(file));
    assertThrows(JournalWriter.JournalLost.class, () -> wrote(new File()));
    authorities.stop(7);

    Exception silent = assertThrows(IOException.class, () -> writer(file).refill(Set.of()));
    assertTrue(silent.getMessage().endsWith("--without authority-7"), silent.getMessage());
    writer(file).refill(Set.of(7));
    File fresh = new File();
    wrote(fresh, "two");
    assertEquals(List.of("one", "two"), fresh.lines());
  }

  @Test
  void authoritiesThatAllWentBackAreNoticedByTheNewerCopy() throws IOException {
    JournalWriter writer = wrote(file, "one");
    List<Runnable> snapshots = numbers(1, 7).mapToObj(authorities::snapshot).toList();
    writer.append(line("two"));
    snapshots.forEach(Runnable::run);
    assertThrows(JournalWriter.JournalLost.class, writer::refresh);

    wrote(new File(), "another");
    assertThrows(JournalWriter.Diverged.class, writer::claim);
    assertEquals(List.of("one", "two"), file.lines());
  }

  /** From now on only these authorities get more than one message. */
  private void cutOffAfterTheClaimAllBut(Set<Integer> reached) {
    Set<Integer> asked = new HashSet<>();
    authorities.intercept(
        (j, deliver) ->
            asked.add(j) || reached.contains(j)
                ? deliver.get()
                : CompletableFuture.failedFuture(new Unreachable("cut off", true)));
  }

  @Test
  void aLongTailThatWasNeverStoredReachesNoFileAndLosesToALaterTerm() throws IOException {
    wrote(file);
    for (int i = 0; i < 4; i++) {
      now = now.plusSeconds(60);
      cutOffAfterTheClaimAllBut(Set.of(7));
      assertThrows(JournalWriter.Unavailable.class, () -> wrote(file));
    }
    assertEquals(5, authorities.state(7, 1).size());
    assertEquals(1, file.size());
    authorities.intercept((_, deliver) -> deliver.get());
    authorities.stop(7);
    wrote(file, "one");
    authorities.start(7);

    File fresh = new File();
    wrote(fresh);
    assertEquals(List.of("one"), fresh.lines());
  }

  @Test
  void emptiedAuthoritiesDoNotHelpToBeginATerm() throws IOException {
    wrote(file, "one");
    numbers(5, 7).forEach(authorities::empty);
    cutOffAfterTheClaimAllBut(Set.of(1, 5, 6, 7));

    assertThrows(JournalWriter.Unavailable.class, () -> wrote(file));
    assertFalse(authorities.state(5, 1).isWitness());
  }

  @Test
  void aClaimWaitsForSlowAuthoritiesWhichMayKnowMore() throws IOException {
    JournalWriter writer = wrote(file);
    Runnable goBack = authorities.snapshot(4);
    numbers(5, 7).forEach(authorities::stop);
    writer.append(line("one"));
    numbers(5, 7).forEach(authorities::start);
    goBack.run();
    Executor later = CompletableFuture.delayedExecutor(100, TimeUnit.MILLISECONDS);
    authorities.intercept(
        (j, deliver) ->
            j > 3 ? deliver.get() : deliver.get().thenApplyAsync(reply -> reply, later));

    now = now.plusSeconds(60);
    File fresh = new File();
    wrote(fresh);
    assertEquals(List.of("one"), fresh.lines());
  }

  @Test
  void anAuthorityReadsNoLineAndLearnsOnlyItsPaddedSize() throws IOException {
    wrote(file, "Ada Lovelace", "Ada Lovelace, ".repeat(50));

    List<byte[]> held = authorities.records(1, 1);
    assertEquals(held.get(2).length, held.get(3).length);
    assertFalse(new String(held.get(3), ISO_8859_1).contains("Lovelace"));
    var otherSecret =
        registrars.keyOf(registrars.manifest.definition().registrarIndex(1), new byte[1]);
    assertThrows(
        IllegalArgumentException.class, () -> Transaction.claimed(held.get(2)).open(otherSecret));
  }

  @Test
  void aRequestIsGoodForOneAuthorityAndOnlyAReadNeedsNoSignature() {
    var author = registrars.key.author();
    byte[] claim =
        new JournalRequest.Claim(TermClaim.sign(registrars.key, 5)).sign(registrars.key, 2);
    byte[] read = JournalRequest.unsigned(1, new JournalRequest.Read(1));

    assertTrue(JournalRequest.decode(author, 2, false, claim) instanceof JournalRequest.Claim);
    assertThrows(
        IllegalArgumentException.class, () -> JournalRequest.decode(author, 3, true, claim));
    assertEquals(new JournalRequest.Read(1), JournalRequest.decode(author, 2, true, read));
    assertThrows(
        IllegalArgumentException.class, () -> JournalRequest.decode(author, 2, false, read));
  }
}
