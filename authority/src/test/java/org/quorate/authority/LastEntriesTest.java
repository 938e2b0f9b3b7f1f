package org.quorate.authority;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.quorate.authority.Fixture.eventually;

import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.quorate.base.testing.Eventually;
import org.quorate.boardclient.addresses.AddressBook;
import org.quorate.boardclient.addresses.Directory;
import org.quorate.boardclient.reading.LastEntries;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.protocol.entries.Amendment;
import org.quorate.protocol.entries.Notice;
import org.quorate.tlog.Frontier;
import org.quorate.tlog.Merkle;

/** B1550: a counter keeps what follows the last ballot, for a restore. */
class LastEntriesTest extends OneAuthority {
  private final Frontier log = new Frontier();

  @Override
  @BeforeEach
  void startAuthority() throws IOException {
    fixture = new Fixture(folder.resolve("set-up"), election -> election.members(5).spares(5));
    board = new MockBoard(fixture.election);
    log.append(Merkle.leaf(fixture.manifest.encode()));
    writesBesideKeys = true;
    connect(4);
    start();
  }

  /** Returns the log as it was before. */
  private Frontier append(List<byte[]> entries) {
    Frontier before = log.copy();
    entries.forEach(entry -> log.append(Merkle.leaf(entry)));
    board.append(entries);
    return before;
  }

  private byte[] replacement(int member) {
    return fixture.election.amendment(member, 5 + member);
  }

  private LastEntries kept() {
    return LastEntries.decode(fixture.manifest.policy(), ask(Request.get(LastEntries.PATH)).body());
  }

  private void awaitKept(List<byte[]> wanted) {
    eventually("any last entries", () -> ask(Request.get(LastEntries.PATH)).status() == 200);
    Eventually.sees("the last entries", () -> kept().head().size(), size -> size == log.size());
    assertArrayEquals(wanted.toArray(), kept().entries().toArray());
  }

  private List<byte[]> asked(Frontier copy) throws IOException {
    return LastEntries.ask(fixture.manifest, network, copy, Duration.ofSeconds(30));
  }

  @Test
  void theyGrowAcrossARestartAndBeginAgainAfterABallot() throws IOException {
    append(fixture.ballots(0, 1));
    eventually("the count", () -> status().ballots() == 1);
    assertEquals(404, ask(Request.get(LastEntries.PATH)).status());
    append(List.of(replacement(1)));
    awaitKept(List.of(replacement(1)));
    append(List.of(replacement(2)));
    awaitKept(List.of(replacement(1), replacement(2)));
    restart();
    append(List.of(replacement(3)));
    awaitKept(List.of(replacement(1), replacement(2), replacement(3)));
    byte[] revocation = fixture.election.amendment(6, Amendment.NONE);
    append(List.of(fixture.ballots(4, 5).getFirst(), revocation));
    awaitKept(List.of(revocation));
  }

  @Test
  void theyOutlastTheBoardAndAnOldOrLostDataFolder() throws IOException {
    Frontier copy = append(List.of(replacement(1)));
    awaitKept(List.of(replacement(1)));
    byte[] old = Files.readAllBytes(file("last-entries"));
    append(List.of(replacement(2)));
    awaitKept(List.of(replacement(1), replacement(2)));
    connect(0);
    byte[] rotten = Files.readAllBytes(file("last-entries"));
    rotten[rotten.length - 40] ^= 1;
    for (byte[] inDataFolder : List.of(old, new byte[3], rotten)) {
      node.close();
      Files.write(file("last-entries"), inDataFolder);
      start();
      assertArrayEquals(new Object[] {replacement(1), replacement(2)}, asked(copy).toArray());
    }
  }

  @Test
  void aRestoreTakesOnlyWhatACertifiedHeadProvesToFollowItsCopy() throws IOException {
    Frontier lacksABallot = append(fixture.ballots(0, 1));
    Frontier copy = append(List.of(replacement(1)));
    Frontier later = append(List.of(replacement(2)));
    awaitKept(List.of(replacement(1), replacement(2)));
    LastEntries swapped = new LastEntries(kept().head(), kept().entries().reversed());
    network.handlers.put(counterAddress(2), _ -> Response.ok(swapped.encode()).now());

    assertArrayEquals(new Object[] {replacement(1), replacement(2)}, asked(copy).toArray());
    assertArrayEquals(new Object[] {replacement(2)}, asked(later).toArray());
    assertEquals(List.of(), asked(lacksABallot));
    assertEquals(List.of(), asked(log));
    assertEquals(List.of(), swapped.after(copy));
  }

  /** B1708. */
  @Test
  void aCounterThatHasMovedIsFoundByTheNoticeThatAReplicaHas() throws IOException {
    Frontier copy = append(List.of(replacement(1)));
    awaitKept(List.of(replacement(1)));
    Notice move =
        Notice.Author.ofAuthority(fixture.manifest, 1, fixture.election.authorityKeys(1).secrets())
            .signer()
            .apply(List.of(new Notice.Move(counterAddress(1), "moved:1")));
    byte[] notices = new AddressBook(fixture.definition).with(move).encode();
    network.handlers.put("moved:1", network.handlers.remove(counterAddress(1)));
    network.handlers.put(
        fixture.definition.replica(4).workers().getFirst().address(),
        request ->
            request.path().equals(Directory.PATH)
                ? Response.ok(notices).now()
                : board.handle(request));
    Directory client = Directory.of(network, fixture.manifest);
    assertArrayEquals(
        new Object[] {replacement(1)},
        LastEntries.ask(fixture.manifest, client, copy, Duration.ofSeconds(30)).toArray());
  }
}
