package org.quorate.lab.drill.lean;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.boardclient.reading.Proven;
import org.quorate.lab.fixture.LocalElection;
import org.quorate.tlog.HeadSigner;
import org.quorate.tlog.Merkle;
import org.quorate.tlog.MerkleTree;
import org.quorate.tlog.Policy;
import org.quorate.tlog.Receipt;
import org.quorate.tlog.TreeHead;

class OpenDeviceTest {

  private static final List<byte[]> ENTRIES = List.of(new byte[] {1}, new byte[] {2});

  @Test
  void aHeadCountsOnceAQuorumHasSignedItAndEveryPathIsChecked(@TempDir Path dir) throws Exception {
    LocalElection election = LocalElection.offline(7, 4).create(dir.resolve("election"));
    OpenDevice device = new OpenDevice(election.folder().manifest());

    Proven unsigned = new Proven(ENTRIES.get(0), receipt(election, 0, 2));
    assertThrows(IllegalArgumentException.class, () -> device.position(unsigned));
    assertThrows(IllegalArgumentException.class, () -> device.position(unsigned));

    assertEquals(0, device.position(new Proven(ENTRIES.get(0), receipt(election, 0, 3))));
    assertEquals(1, device.position(new Proven(ENTRIES.get(1), receipt(election, 1, 3))));
    Proven anothers = new Proven(ENTRIES.get(0), receipt(election, 1, 3));
    assertThrows(IllegalArgumentException.class, () -> device.position(anothers));
  }

  private static byte[] receipt(LocalElection election, int index, int signers) {
    Policy policy = election.folder().manifest().policy();
    MerkleTree tree = MerkleTree.inMemory();
    ENTRIES.forEach(entry -> tree.append(Merkle.leaf(entry)));
    TreeHead head = new TreeHead(2, tree.root(2));
    var signatures =
        IntStream.rangeClosed(1, signers)
            .mapToObj(
                r -> {
                  var keys = election.replicaKeys(r);
                  return new HeadSigner(policy, r, keys.log(), keys.cosigner()).sign(head, 1);
                })
            .toList();
    return new Receipt(index, tree.inclusion(index, 2), policy.assemble(head, signatures)).encode();
  }
}
