package org.quorate.replica.sequencer;

import java.util.List;
import org.quorate.consensus.Decoder;
import org.quorate.consensus.Encoder;
import org.quorate.consensus.Message;

/** All that one sequencer tells another in one turn of its loop. */
public record Envelope(
    List<Certificate> certificates, List<Message> consensus, List<HeadVote> heads) {
  private static final int VERSION = 1;

  /** The most of each part; an honest turn sends far fewer. */
  static final int MAX_PER_PART = 4096;

  public byte[] encode() {
    return new Encoder()
        .u8(VERSION)
        .list(certificates, Certificate::write)
        .list(consensus, Message::writeTagged)
        .list(heads, HeadVote::write)
        .toBytes();
  }

  /** Decodes untrusted bytes, or throws {@link IllegalArgumentException}. */
  public static Envelope decode(byte[] bytes) {
    return Decoder.whole(bytes, Envelope::read);
  }

  private static Envelope read(Decoder in) {
    in.version(VERSION);
    return new Envelope(
        in.list(MAX_PER_PART, Certificate::read),
        in.list(MAX_PER_PART, Message::readTagged),
        in.list(MAX_PER_PART, HeadVote::read));
  }
}
