package org.quorate.boardclient.reading;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.base.Futures;
import org.quorate.base.Require;
import org.quorate.boardclient.addresses.Directory;
import org.quorate.boardclient.addresses.Endpoints;
import org.quorate.net.Endpoint;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.protocol.definition.Manifest;
import org.quorate.tlog.EntryBundle;
import org.quorate.tlog.Frontier;
import org.quorate.tlog.Merkle;
import org.quorate.tlog.Policy;
import org.quorate.tlog.Sha256;
import org.quorate.tlog.SignedHead;

/**
 * The amendments and extensions that follow a log's last ballot, up to a certified head. A counter
 * keeps them, since it accepts no restored log that lacks them, and no other copy may be left.
 */
public record LastEntries(SignedHead head, List<byte[]> entries) {
  /** Where a counter serves them. */
  public static final String PATH = "/last-entries";

  /** So many of the longest amendments fit in one answer. */
  public static final int MOST = 100_000;

  private static final byte[] MAGIC = "quorate/last-entries/1\n".getBytes(US_ASCII);

  public byte[] encode() {
    ByteWriter out = new ByteWriter().raw(MAGIC).countedBytes(head.note());
    out.countedList(entries, (entry, to) -> to.countedBytes(entry));
    return out.raw(Sha256.of(out.bytes())).bytes();
  }

  /** Decodes untrusted bytes and checks the head, or throws {@link IllegalArgumentException}. */
  public static LastEntries decode(Policy policy, byte[] bytes) {
    return ByteReader.whole(
        bytes,
        in -> {
          Require.that(
              Arrays.equals(in.raw(MAGIC.length), MAGIC), "not last entries of a known version");
          LastEntries kept =
              new LastEntries(
                  policy.verify(in.countedBytes(SignedHead.MAX_BYTES)),
                  in.countedList(MOST, from -> from.countedBytes(EntryBundle.MAX_ENTRY_BYTES)));
          byte[] checksum = Sha256.of(Arrays.copyOf(bytes, bytes.length - in.remaining()));
          Require.that(Arrays.equals(checksum, in.bytes32()), "its checksum is wrong");
          return kept;
        });
  }

  /** Those that follow this log. It is empty unless they take the log to the very head. */
  public List<byte[]> after(Frontier log) {
    long lacking = head.size() - log.size();
    if (lacking <= 0 || lacking > entries.size()) {
      return List.of();
    }
    List<byte[]> rest = entries.subList(entries.size() - (int) lacking, entries.size());
    Frontier extended = log.copy();
    rest.forEach(entry -> extended.append(Merkle.leaf(entry)));
    return extended.head().equals(head.head()) ? rest : List.of();
  }

  /** The most entries that a counter proves to follow this log. A silent counter adds none. */
  public static List<byte[]> ask(
      Manifest manifest, Network network, Frontier log, Duration patience) throws IOException {
    learnNotices(manifest, network);
    List<CompletableFuture<Response>> replies = new ArrayList<>();
    for (int j = 1; j <= manifest.definition().authorities().size(); j++) {
      Request question = Request.get(PATH).allowingAnswerOf(Request.LONGEST_ANSWER);
      replies.add(network.send(Endpoints.counter(manifest.definition(), j), question, patience));
    }
    Futures.awaitAll(replies, patience);
    List<byte[]> most = List.of();
    for (CompletableFuture<Response> reply : replies) {
      List<byte[]> proven =
          Futures.answer(reply).map(one -> provenIn(one, manifest, log)).orElse(List.of());
      most = proven.size() > most.size() ? proven : most;
    }
    return most;
  }

  /** The counters may have moved, which any node that is in reach can tell. */
  private static void learnNotices(Manifest manifest, Network network) throws IOException {
    Directory directory = Directory.within(network).orElse(null);
    if (directory == null) {
      return;
    }
    List<Endpoint> nodes = new ArrayList<>();
    for (int j = 1; j <= manifest.definition().authorities().size(); j++) {
      nodes.add(Endpoints.counter(manifest.definition(), j));
      nodes.addAll(directory.book().servers(j));
    }
    for (int r = 1; r <= manifest.definition().replicas().size(); r++) {
      nodes.addAll(directory.book().publicPorts(r));
    }
    directory.askEach(nodes.stream().distinct().toList());
  }

  private static List<byte[]> provenIn(Response reply, Manifest manifest, Frontier log) {
    try {
      return decode(manifest.policy(), reply.body()).after(log);
    } catch (IllegalArgumentException hasNone) {
      return List.of();
    }
  }
}
