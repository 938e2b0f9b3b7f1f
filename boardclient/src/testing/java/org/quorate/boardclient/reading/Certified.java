package org.quorate.boardclient.reading;

import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.quorate.boardclient.health.BoardProbe;
import org.quorate.election.ReplicaKeyring;
import org.quorate.lab.fixture.LocalElection;
import org.quorate.net.Response;
import org.quorate.tlog.Hash;
import org.quorate.tlog.HeadSignature;
import org.quorate.tlog.HeadSigner;
import org.quorate.tlog.Merkle;
import org.quorate.tlog.Receipt;
import org.quorate.tlog.SignedHead;
import org.quorate.tlog.TreeHead;

/** What the first so many replicas of an election would sign. */
public final class Certified {
  private Certified() {}

  public static SignedHead head(LocalElection election, TreeHead head, int signers) {
    List<HeadSignature> signatures =
        IntStream.rangeClosed(1, signers)
            .mapToObj(
                r -> {
                  ReplicaKeyring keys = election.replicaKeys(r);
                  return new HeadSigner(
                          election.folder().manifest().policy(), r, keys.log(), keys.cosigner())
                      .sign(head, 1);
                })
            .toList();
    return election.folder().manifest().policy().assemble(head, signatures);
  }

  /** A receipt for the entry at position 1, under a head that this many replicas signed. */
  public static byte[] receipt(LocalElection election, byte[] entry, int signers) {
    return receipt(election, entry, signers, 1);
  }

  /** The same, for the last entry of a made-up log. */
  public static byte[] receipt(LocalElection election, byte[] entry, int signers, long position) {
    List<Hash> earlier =
        Collections.nCopies(
            Long.bitCount(position), Merkle.leaf(election.folder().manifest().encode()));
    Hash root = Merkle.leaf(entry);
    for (Hash left : earlier) {
      root = Merkle.node(left, root);
    }
    return new Receipt(position, earlier, head(election, new TreeHead(position + 1, root), signers))
        .encode();
  }

  /** A worker's answer to the probe at this path. */
  public static Response probe(LocalElection election, String path, int signers) {
    List<Hash> nonces = List.of(BoardProbe.nonceOf(path));
    Hash challenge = BoardProbe.challenge(nonces);
    BoardProbe probe = new BoardProbe(election.folder().manifest());
    Function<BoardProbe.Role, List<BoardProbe.Signed>> signed =
        role ->
            IntStream.rangeClosed(1, signers)
                .mapToObj(
                    r ->
                        new BoardProbe.Signed(
                            r, probe.sign(role, election.replicaKeys(r).signing(), challenge)))
                .toList();
    return Response.ok(
        new BoardProbe.Proof(
                nonces,
                signed.apply(BoardProbe.Role.WORKER),
                signed.apply(BoardProbe.Role.SEQUENCER))
            .encode());
  }

  /** The entry with such a receipt, as nodes serve it. */
  public static byte[] proof(LocalElection election, byte[] entry, int signers) {
    return new Proven(entry, receipt(election, entry, signers)).encode();
  }
}
