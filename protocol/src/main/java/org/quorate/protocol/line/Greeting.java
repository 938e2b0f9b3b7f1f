package org.quorate.protocol.line;

import java.util.List;
import org.quorate.protocol.definition.AuthoritySet;
import org.quorate.protocol.definition.Parameters;
import org.quorate.protocol.encoding.Format;

/**
 * A server's answer to a member's hello.
 *
 * @param silent the authorities that it finds silent; only a hint
 * @param extension the latest extension with its proof, as a replica serves it, or no bytes
 */
public record Greeting(Ticket ticket, List<Integer> silent, byte[] extension) {
  /**
   * A greeting has this header, with {@link #NO_BALLOT}, only if a replica has answered the
   * look-up. Without it, whether she has voted is not known.
   */
  public static final String LOOK_UP_HEADER = "look-up";

  public static final String NO_BALLOT = "no-ballot";

  public static Greeting decode(Parameters parameters, byte[] bytes) {
    return Format.GREETING.read(
        bytes,
        in ->
            new Greeting(
                Ticket.read(parameters, in),
                AuthoritySet.read(parameters, in),
                in.raw(in.remaining())));
  }

  public byte[] encode() {
    return AuthoritySet.write(ticket.write(Format.GREETING.writer()), silent)
        .raw(extension)
        .bytes();
  }
}
