package org.quorate.protocol.line;

import java.util.Base64;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.base.Malformed;
import org.quorate.protocol.definition.Parameters;

/** What rides on the answer to a member's open, beside her masks. */
public final class OpenHeaders {
  /**
   * Ends the path of a hello or an open that also asks whether her code has voted. See {@link
   * Greeting#LOOK_UP_HEADER}.
   */
  public static final String LOOK_UP = "/look-up";

  /** Her ticket, if her open carried none. */
  public static final String TICKET = "ticket";

  /** The status of an open that comes before the opening, by that server's clock. */
  public static final int TOO_EARLY = 425;

  private OpenHeaders() {}

  public static String encode(Ticket ticket) {
    return Base64.getEncoder().encodeToString(ticket.write(new ByteWriter()).bytes());
  }

  /** Reads the value of {@link #TICKET}. The signature is not checked. */
  public static Ticket ticket(Parameters parameters, String value) {
    byte[] bytes;
    try {
      bytes = Base64.getDecoder().decode(value);
    } catch (IllegalArgumentException e) {
      throw new Malformed("a ticket must be in base64");
    }
    Ticket ticket = ByteReader.whole("ticket", bytes, in -> Ticket.read(parameters, in));
    if (!encode(ticket).equals(value)) {
      throw new Malformed("a ticket's base64 has one spelling");
    }
    return ticket;
  }
}
