package org.quorate.protocol.lab;

import java.util.Iterator;
import java.util.List;
import java.util.Set;
import org.quorate.protocol.BoothRequest;

/** A booth that gives prepared replies in order, with a transcript's standby proofs. */
final class Playback implements Booth {
  private final Transcript transcript;
  private final Iterator<byte[]> replies;

  Playback(Transcript transcript, List<byte[]> replies) {
    this.transcript = transcript;
    this.replies = replies.iterator();
  }

  /** Plays the transcript's own replies. */
  static Playback of(Transcript transcript) {
    return new Playback(
        transcript, transcript.exchanges().stream().map(Transcript.Exchange::reply).toList());
  }

  @Override
  public byte[] ask(BoothRequest.Step step, int authority, byte[] request) {
    if (!replies.hasNext()) {
      throw new IllegalArgumentException("the transcript ends early");
    }
    return replies.next();
  }

  @Override
  public byte[] standby(int member, Set<Integer> authorities) {
    return transcript.standby();
  }
}
