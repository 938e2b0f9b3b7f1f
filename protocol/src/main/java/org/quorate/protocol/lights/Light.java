package org.quorate.protocol.lights;

import java.util.List;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.group.Schnorr;
import org.quorate.protocol.definition.AuthoritySet;
import org.quorate.protocol.definition.AuthoritySigner;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.definition.Parameters;
import org.quorate.protocol.encoding.FieldCodec;
import org.quorate.protocol.encoding.Format;
import org.quorate.protocol.encoding.Label;
import org.quorate.protocol.encoding.Sizes;

/**
 * What one server tells all members of its load. Times are in ms since 1970 by that server's clock,
 * and spans are in ms.
 *
 * @param server its number within its authority, from 1
 * @param line how long a member who joined its line now would wait
 * @param behind it calls members who began to wait at least this long before {@code time}. With 0
 *     it calls everyone, so an old light of an idle server holds nobody
 * @param board how long receipts lately took
 * @param silent the authorities that it would not wait for, in ascending order
 * @param deadline the latest deadline of which it has the proof
 * @param quiet whether it is idle and has few callers, so that readers may say hello
 * @param castName whether its public certificate covers the name for members who have pressed Cast
 */
public record Light(
    int authority,
    int server,
    long time,
    int line,
    int behind,
    int board,
    List<Integer> silent,
    long deadline,
    boolean closed,
    boolean quiet,
    boolean castName,
    byte[] signature) {
  /** The longest span, about three days. Sums and small multiples of spans stay within an int. */
  public static final int LONGEST = (1 << 28) - 1;

  /** The latest time. JavaScript's numbers hold sums and differences of such times exactly. */
  public static final long LATEST = (1L << 48) - 1;

  public static final int MAX_SERVER = 255;

  /** A server answers with its latest light. */
  public static final String PATH = "/light";

  /** With a light's time after it, the answer waits for the next light. */
  public static final String AFTER = "/light/after/";

  public static final int MAX_BYTES =
      Sizes.HEADER + 34 + Parameters.MAX_AUTHORITIES + Sizes.SIGNATURE;

  public Light {
    Parameters.within(server, 1, MAX_SERVER, "a light's server");
    Parameters.within(line, 0, LONGEST, "a light's line");
    Parameters.within(behind, 0, LONGEST, "how far a light's call is behind");
    Parameters.within(board, 0, LONGEST, "a light's time for a receipt");
    silent = List.copyOf(silent);
  }

  /** One that is not signed yet, of a server with one name. */
  public Light(
      int authority,
      int server,
      long time,
      int line,
      int behind,
      int board,
      List<Integer> silent,
      long deadline,
      boolean closed,
      boolean quiet) {
    byte[] blank = new byte[Sizes.SIGNATURE];
    this(
        authority, server, time, line, behind, board, silent, deadline, closed, quiet, false,
        blank);
  }

  /** A newcomer's whole wait: at home, and then in the line. */
  public int waitMs() {
    return line + behind;
  }

  /** Whether it calls a member who began to wait at that time. */
  public boolean calls(long since) {
    return behind == 0 || since <= time - behind;
  }

  public Light withCastName(boolean has) {
    return new Light(
        authority, server, time, line, behind, board, silent, deadline, closed, quiet, has,
        signature);
  }

  public Light signed(Manifest manifest, AuthoritySigner signer) {
    byte[] made = signer.sign(Label.LIGHT, manifest.statement(fields().bytes()));
    return new Light(
        authority, server, time, line, behind, board, silent, deadline, closed, quiet, castName,
        made);
  }

  /** What must verify for this to be its authority's word. */
  public Schnorr.Claim claim(Manifest manifest) {
    return new Schnorr.Claim(
        manifest.signingKey(authority),
        Label.LIGHT.text(),
        manifest.statement(fields().bytes()),
        signature);
  }

  /** It does not check the signature. */
  public static Light decode(Parameters parameters, byte[] bytes) {
    return Format.LIGHT.read(
        bytes,
        in ->
            new Light(
                parameters.checkAuthority(in.u8()),
                in.u8(),
                time(in),
                in.u32(),
                in.u32(),
                in.u32(),
                AuthoritySet.read(parameters, in),
                time(in),
                in.flag(),
                in.flag(),
                in.flag(),
                FieldCodec.signature(in)));
  }

  private static long time(ByteReader in) {
    long time = in.u64();
    if (time > LATEST) {
      throw in.malformed("one of its times is out of range");
    }
    return time;
  }

  public byte[] encode() {
    return fields().raw(signature).bytes();
  }

  private ByteWriter fields() {
    ByteWriter out = Format.LIGHT.writer().u8(authority).u8(server);
    out.u64(time).u32(line).u32(behind).u32(board);
    return AuthoritySet.write(out, silent).u64(deadline).flag(closed).flag(quiet).flag(castName);
  }
}
