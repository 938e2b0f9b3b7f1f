package org.quorate.authority;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.quorate.authority.Fixture.eventually;

import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.quorate.boardclient.addresses.AddressBook;
import org.quorate.boardclient.addresses.Directory;
import org.quorate.net.Health;
import org.quorate.net.PublicCertificate;
import org.quorate.net.Request;
import org.quorate.protocol.entries.Notice;

/** A node and notices that its organisation signed in other copies of the election folder. */
class OwnNoticesTest extends OneAuthority {
  private static final Notice.Change ADD_A = new Notice.AddServer("a:1");
  private static final Notice.Change ADD_B = new Notice.AddServer("b:1");

  private Notice notice(int authority, Notice.Change... changes) {
    return Notice.sign(
        fixture.manifest, authority, List.of(changes), fixture.authority(authority).secrets());
  }

  private AddressBook book(Notice... notices) {
    AddressBook book = new AddressBook(fixture.definition);
    for (Notice notice : notices) {
      book = book.with(notice);
    }
    return book;
  }

  private void post(Notice notice) {
    var _ = ask(Request.post(Directory.PATH, notice.encode()));
  }

  private List<Notice.Change> served() {
    return book()
        .withAll(fixture.manifest, ask(Request.get(Directory.PATH)).body())
        .changes(new Notice.Party(true, 1));
  }

  @Test
  void othersHoldTheSameOfTwoBranchesWhicheverTheyHearFirst() {
    Notice a = notice(2, ADD_A);
    Notice b = notice(2, ADD_B);
    assertEquals(book(a, b).servers(2), book(b, a).servers(2));
  }

  @Test
  void aLongerBranchTakesNoWorkerOffTheList() {
    var key = fixture.election.replicaKeys(2).signing();
    var party = new Notice.Party(false, 2);
    String first = fixture.definition.replica(2).sequencer();
    Notice adds =
        Notice.sign(fixture.manifest, party, List.of(new Notice.AddWorker("w:1", "w:2")), key);
    Notice moves =
        Notice.sign(
            fixture.manifest,
            party,
            List.of(new Notice.Move(first, "s:1"), new Notice.Move("s:1", "s:2")),
            key);
    assertEquals(2, book(adds, moves).workers(2).size());
    assertEquals(2, book(moves, adds).workers(2).size());
  }

  @Test
  void itJoinsTwoBranchesOfItsOwnAndAReplayThenChangesNothing() {
    List<Notice> branches = List.of(notice(1, ADD_A), notice(1, ADD_B));
    branches.forEach(this::post);
    assertEquals(Set.of(ADD_A, ADD_B), Set.copyOf(served()));

    Notice.Change[] removed =
        Stream.concat(served().stream(), Stream.of(new Notice.RemoveServer("a:1")))
            .toArray(Notice.Change[]::new);
    post(notice(1, removed));
    branches.forEach(this::post);
    assertEquals(List.of(removed), served());
  }

  @Test
  void itJoinsTheBranchInItsElectionFolderWithTheOneThatItKept() throws IOException {
    node.close();
    Files.write(folder.resolve("data").resolve(Directory.FILE), book(notice(1, ADD_A)).encode());
    Files.write(
        fixture.election.electionDir().resolve(Directory.FILE), book(notice(1, ADD_B)).encode());
    start();
    assertEquals(Set.of(ADD_A, ADD_B), Set.copyOf(served()));
  }

  /** The second branch goes on from its move. The operator later makes that same move herself. */
  @Test
  void aMoveThatLostStaysLostWhereverTheServerGoesAfterwards() {
    String first = counterAddress(1);
    Notice.Change toC = new Notice.Move(first, "c:1");
    Notice lost = notice(1, toC, new Notice.Move("c:1", "d:1"));
    List<Notice.Change> changes =
        new ArrayList<>(List.of(new Notice.Move(first, "e:1"), ADD_A, ADD_B));
    post(notice(1, changes.toArray(Notice.Change[]::new)));
    for (Notice.Change next : List.of(new Notice.Move("e:1", first), toC)) {
      post(lost);
      changes.add(next);
      post(notice(1, changes.toArray(Notice.Change[]::new)));
      post(lost);
      assertEquals(changes, served());
    }
  }

  @Test
  void aBranchThatGoesOnAfterItWasJoinedIsJoinedAgain() {
    Notice.Change move = new Notice.Move("a:1", "c:1");
    post(notice(1, ADD_B, new Notice.AddServer("e:1")));
    post(notice(1, ADD_A));
    post(notice(1, ADD_A, move));
    assertEquals(List.of(ADD_A, move), served().subList(2, 4));
  }

  @Test
  void itsCertificateIsCheckedAgainstTheAddressThatItHasMovedTo() throws Exception {
    node.close();
    String make =
        "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=new -addext subjectAltName=DNS:new -keyout key.pem -out chain.pem";
    assertEquals(
        0, new ProcessBuilder(make.split(" ")).directory(folder.toFile()).start().waitFor());
    var certificate = new PublicCertificate(folder.resolve("chain.pem"), folder.resolve("key.pem"));
    var config = fixture.config(1, folder.resolve("data"), clock);
    node =
        AuthorityNode.start(
            new AuthorityNode.Config(
                config.election(),
                config.keys(),
                config.data(),
                clock,
                config.part(),
                1,
                List.of(),
                certificate,
                patience,
                null),
            network,
            fatal::add);
    assertEquals(Health.State.BAD_CERTIFICATE, status().state());
    post(notice(1, new Notice.Move(counterAddress(1), "new:1")));
    assertNotEquals(Health.State.BAD_CERTIFICATE, status().state());
  }

  @Test
  void itListensAtItsNewAddressOnceItHearsOfItsOwnMove() {
    post(notice(1, new Notice.Move(counterAddress(1), "new:1")));
    eventually("it listens there", () -> network.handlers.containsKey("new:1"));
    assertTrue(
        network
            .handlers
            .get("new:1")
            .handle(Request.get("/status"))
            .join()
            .text()
            .contains("authority"));
    node.close();
    assertFalse(
        network.handlers.containsKey("new:1") || network.handlers.containsKey(counterAddress(1)));
  }
}
