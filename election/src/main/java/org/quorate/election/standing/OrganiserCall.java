package org.quorate.election.standing;

import java.util.HexFormat;
import java.util.List;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.base.Require;
import org.quorate.group.Schnorr;
import org.quorate.group.VerifyingKey;

/**
 * One signed step that an organiser asks of one host, for one vote. Each is safe to repeat, so a
 * replay does no harm. The answer is a {@link HostAnswer}.
 *
 * @param parts as its {@link Step} lists them
 */
public record OrganiserCall(
    VerifyingKey organiser, VerifyingKey host, byte[] vote, Step step, List<byte[]> parts) {
  public static final String PATH = "/standing/1/call";
  public static final int ROLL_PIECE_BYTES = 128 << 10;
  public static final int MAX_BYTES = VoteRequest.MAX_BYTES + 1024;

  private static final String LABEL = "standing call";
  private static final int MAX_PARTS = 256;

  /** The order is that of their numbers on the wire, so add new ones at the end. */
  public enum Step {
    /** The request. */
    ASK,
    /** Every organisation's acceptance. */
    DEFINE,
    /** The roll's SHA-256, an offset as a u64, and the piece that starts there. */
    SEND_ROLL,
    /** Every authority's escrow key. */
    SIGN,
    /** Those, and then every authority's signature. */
    START,
    /** The request, which she takes back. */
    WITHDRAW,
    /** An {@link ExtensionCall}, whose own answer it gets. */
    EXTEND
  }

  public OrganiserCall {
    parts = List.copyOf(parts);
  }

  public static byte[] sign(
      OrganiserKey key, Organisation to, VoteRequest vote, Step step, List<byte[]> parts) {
    byte[] body = new OrganiserCall(key.organiser().key(), to.key(), vote.id(), step, parts).body();
    return new ByteWriter().raw(body).raw(key.signing().sign(LABEL, body)).bytes();
  }

  /** Refuses it unless the key that it names has signed it. */
  public static OrganiserCall verify(byte[] bytes) {
    return ByteReader.whole(
        "call",
        bytes,
        in -> {
          OrganiserCall call =
              new OrganiserCall(
                  VerifyingKey.decode(in.bytes32()),
                  VerifyingKey.decode(in.bytes32()),
                  in.bytes32(),
                  in.oneOf(List.of(Step.values())),
                  in.countedList(MAX_PARTS, part -> part.countedBytes(MAX_BYTES)));
          Require.that(
              call.organiser.verifies(LABEL, call.body(), in.raw(Schnorr.SIGNATURE_BYTES)),
              "the organiser did not sign this call.");
          return call;
        });
  }

  private byte[] body() {
    return new ByteWriter()
        .raw(organiser.encode())
        .raw(host.encode())
        .raw(vote)
        .u8(List.of(Step.values()).indexOf(step))
        .countedList(parts, (part, out) -> out.countedBytes(part))
        .bytes();
  }

  public String voteHex() {
    return HexFormat.of().formatHex(vote);
  }

  /** Its parts, which must be so many. */
  public List<byte[]> parts(int count) {
    Require.that(parts.size() == count, "this step takes " + count + " parts.");
    return parts;
  }
}
