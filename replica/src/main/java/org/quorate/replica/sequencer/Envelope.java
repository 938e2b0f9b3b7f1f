package org.quorate.replica.sequencer;

import java.util.List;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.consensus.Message;

/** All that one sequencer tells another in one turn of its loop. */
public record Envelope(
    List<Certificate> certificates,
    List<Message> consensus,
    List<HeadVote> heads,
    List<BatchAck> acks) {
  private static final int VERSION = 3;

  /** The most of each part; an honest turn sends far fewer. */
  static final int MAX_PER_PART = 4096;

  public Envelope(List<Certificate> certificates, List<Message> consensus, List<HeadVote> heads) {
    this(certificates, consensus, heads, List.of());
  }

  public byte[] encode() {
    return new ByteWriter()
        .u8(VERSION)
        .countedList(certificates, Certificate::write)
        .countedList(consensus, Message::writeTagged)
        .countedList(heads, HeadVote::write)
        .countedList(acks, BatchAck::write)
        .bytes();
  }

  /** Decodes untrusted bytes, or throws {@link IllegalArgumentException}. */
  public static Envelope decode(byte[] bytes) {
    return ByteReader.whole(bytes, Envelope::read);
  }

  private static Envelope read(ByteReader in) {
    in.version(VERSION);
    return new Envelope(
        in.countedList(MAX_PER_PART, Certificate::read),
        in.countedList(MAX_PER_PART, Message::readTagged),
        in.countedList(MAX_PER_PART, HeadVote::read),
        in.countedList(MAX_PER_PART, BatchAck::read));
  }
}
