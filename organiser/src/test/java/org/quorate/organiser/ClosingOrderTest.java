package org.quorate.organiser;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.client.reading.BoardQuery;
import org.quorate.client.reading.ClosingOrder;
import org.quorate.client.reading.Proven;
import org.quorate.election.OfficerKeyring;
import org.quorate.election.ReplicaKeyring;
import org.quorate.lab.fixture.LocalElection;
import org.quorate.net.Response;
import org.quorate.protocol.Manifest;
import org.quorate.tlog.Hash;
import org.quorate.tlog.HeadSignature;
import org.quorate.tlog.HeadSigner;
import org.quorate.tlog.Merkle;
import org.quorate.tlog.Receipt;
import org.quorate.tlog.TreeHead;

class ClosingOrderTest {
  @TempDir static Path dir;
  private static LocalElection election;
  private static Manifest manifest;
  private final ScriptedNetwork network = new ScriptedNetwork();

  @BeforeAll
  static void create() throws IOException {
    election = LocalElection.offline(2, 4).members(2).create(dir.resolve("officer"));
    manifest = election.folder().manifest();
  }

  /** Has a replica claim that entry 1 is a close, under a head that this many replicas signed. */
  private void claimClosed(int replica, int signers) {
    byte[] entry = election.scheduledClose();
    Hash first = Merkle.leaf(manifest.encode());
    TreeHead head = new TreeHead(2, Merkle.node(first, Merkle.leaf(entry)));
    List<HeadSignature> signatures =
        IntStream.rangeClosed(1, signers)
            .mapToObj(
                r -> {
                  ReplicaKeyring keys = election.replicaKeys(r);
                  return new HeadSigner(manifest.policy(), r, keys.log(), keys.cosigner())
                      .sign(head, 1);
                })
            .toList();
    Receipt receipt = new Receipt(1, List.of(first), manifest.policy().assemble(head, signatures));
    network.replies.put(
        manifest.definition().replica(replica).workers().getFirst().address(),
        Response.ok(new Proven(entry, receipt.encode()).encode()));
  }

  @Test
  void onlyAQuorumsProofCountsAsClosed() throws Exception {
    BoardQuery board = new BoardQuery(manifest, network);
    claimClosed(1, 2);
    claimClosed(2, 2);
    claimClosed(3, 2);
    assertEquals(Optional.empty(), board.closed(Duration.ofMillis(300)));
    ClosingOrder order = new ClosingOrder(manifest, election.officerKeys().signing(), network);
    assertThrows(IOException.class, () -> order.post(Duration.ofMillis(300)));
    IntStream.rangeClosed(2, 4).forEach(replica -> claimClosed(replica, 3));
    assertEquals(1, board.closed(Duration.ofMinutes(1)).orElseThrow().position());
  }

  @Test
  void nobodyButTheNamedOfficerMakesAnOrder() throws IOException {
    assertThrows(
        IllegalArgumentException.class,
        () -> Backup.requireOfficer(manifest.definition(), OfficerKeyring.generate()));
    Manifest noOfficer =
        LocalElection.offline(2, 4)
            .members(2)
            .officer(false)
            .create(dir.resolve("none"))
            .folder()
            .manifest();
    Exception e =
        assertThrows(
            IllegalArgumentException.class,
            () -> Backup.requireOfficer(noOfficer.definition(), election.officerKeys()));
    assertTrue(e.getMessage().contains("names no officer"), e.getMessage());
  }
}
