package org.quorate.consensus;

import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.base.Malformed;

/**
 * What replicas send each other and keep in their journals. The link names the sender, so only
 * votes, which are passed on in certificates, carry signatures.
 */
public sealed interface Message permits Block, Vote, QuorumCertificate, Status, Fetch, History {
  /** Writes the fields, without the type. */
  void write(ByteWriter out);

  /** Writes the type and the fields. */
  static void writeTagged(Message message, ByteWriter out) {
    out.u8(
        switch (message) {
          case Block _ -> 1;
          case Vote _ -> 2;
          case QuorumCertificate _ -> 3;
          case Status _ -> 4;
          case Fetch _ -> 5;
          case History _ -> 6;
        });
    message.write(out);
  }

  /** Reads what {@link #writeTagged} wrote, or throws {@link IllegalArgumentException}. */
  static Message readTagged(ByteReader in) {
    return switch (in.u8()) {
      case 1 -> Block.read(in);
      case 2 -> Vote.read(in);
      case 3 -> QuorumCertificate.read(in);
      case 4 -> Status.read(in);
      case 5 -> Fetch.read(in);
      case 6 -> History.read(in);
      default -> throw new Malformed("unknown message type");
    };
  }
}
