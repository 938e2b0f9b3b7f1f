package org.quorate.authority.voters;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.quorate.boardclient.posting.LookUps;
import org.quorate.boardclient.reading.NotCast;
import org.quorate.boardclient.reading.Proven;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.protocol.ballot.BallotVerifier;
import org.quorate.protocol.encoding.Entry;
import org.quorate.protocol.scheme.BallotScheme;
import org.quorate.tlog.EntryBundle;
import org.quorate.tlog.Merkle;
import org.quorate.tlog.MerkleTree;
import org.quorate.tlog.Receipt;
import org.quorate.tlog.SignedHead;
import org.quorate.tlog.Tile;
import org.quorate.tlog.TreeHead;

/** What honest replicas answer together: one log, really verified and really signed. */
final class FakeBoard {
  private final Parties parties;
  private final BallotVerifier verifier;
  private final MerkleTree tree = MerkleTree.inMemory();
  private final List<byte[]> entries = new ArrayList<>();
  private final Map<Integer, Integer> positions = new HashMap<>();
  private int closedAt = -1;

  FakeBoard(Parties parties) {
    this.parties = parties;
    verifier = BallotScheme.of(parties.manifest).verifier(parties.folder);
    append(parties.manifest.encode());
  }

  synchronized void close() {
    closedAt = append(parties.election.scheduledClose());
  }

  synchronized int ballots() {
    return positions.size();
  }

  /** The entry with a receipt signed by the first {@code signers} replicas. */
  synchronized Proven proven(int position, int signers) {
    Receipt receipt = new Receipt(position, tree.inclusion(position, tree.size()), head(signers));
    return new Proven(entries.get(position), receipt.encode());
  }

  synchronized Response handle(Request request) {
    String[] path = request.path().substring(1).split("/", -1);
    return switch (path[0]) {
      case "ballots" -> post(request.body());
      case "members", "hints" -> {
        if (path.length == 1) {
          List<Integer> asked = LookUps.decode(request.body());
          yield Response.ok(LookUps.encode(asked.stream().filter(positions::containsKey).toList()));
        }
        Integer position = positions.get(Integer.valueOf(path[1]));
        yield position != null
            ? provenReply(200, position)
            : closedAt < 0 ? Response.text(404, "none") : provenReply(410, closedAt);
      }
      case "close" -> closedAt < 0 ? Response.text(404, "open") : provenReply(200, closedAt);
      case "checkpoint" -> Response.ok(head(5).note());
      case "tile" -> tile(Tile.parse(request.path()));
      default -> Response.text(404, "no such route");
    };
  }

  synchronized Response notCast(int replica, Request request) {
    int member = Integer.parseInt(request.path().substring(NotCast.PATH.length()));
    return closedAt < 0 || positions.containsKey(member)
        ? Response.text(404, "no")
        : Response.ok(saysNotCast(replica, member));
  }

  /** What a replica signs once the board has closed, whether or not it is true. */
  synchronized byte[] saysNotCast(int replica, int member) {
    return parties.signers.get(replica - 1).state(NotCast.statement(tree.leaf(closedAt), member));
  }

  private Response tile(Tile tile) {
    if (tile.end() > tree.size()) {
      return Response.text(404, "no such tile");
    }
    return Response.ok(
        tile.isEntries()
            ? EntryBundle.encode(entries.subList((int) tile.start(), (int) tile.end()))
            : tree.tile(tile));
  }

  private Response post(byte[] ballot) {
    var verified = verifier.verify(List.of(ballot)).getFirst();
    if (!verified.ok()) {
      return Response.text(422, verified.cause());
    }
    if (closedAt < 0) {
      positions.computeIfAbsent(Entry.member(ballot), _ -> append(ballot));
    }
    Integer position = positions.get(Entry.member(ballot));
    if (position == null) {
      return provenReply(410, closedAt);
    }
    return Arrays.equals(entries.get(position), ballot)
        ? Response.ok(proven(position, 5).proof())
        : provenReply(409, position);
  }

  private Response provenReply(int status, int position) {
    return Response.bytes(status, proven(position, 5).encode());
  }

  /** A certified head of this size, with another root. */
  synchronized byte[] forkedHead() {
    return certify(new TreeHead(tree.size(), Merkle.leaf(new byte[1])), 5).note();
  }

  private SignedHead head(int signers) {
    return certify(tree.head(tree.size()), signers);
  }

  private SignedHead certify(TreeHead head, int signers) {
    var signatures = parties.signers.stream().limit(signers).map(s -> s.sign(head, 1)).toList();
    return parties.manifest.policy().assemble(head, signatures);
  }

  private int append(byte[] entry) {
    entries.add(entry);
    tree.append(Merkle.leaf(entry));
    return entries.size() - 1;
  }
}
