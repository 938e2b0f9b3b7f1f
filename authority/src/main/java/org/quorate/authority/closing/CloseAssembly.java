package org.quorate.authority.closing;

import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.quorate.boardclient.closing.SignatureList;
import org.quorate.boardclient.reading.CertifiedLog;
import org.quorate.net.Response;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.entries.Close;
import org.quorate.protocol.entries.CloseSignature;
import org.quorate.tlog.TreeHead;

/**
 * Makes the close from the signatures that several workers hold, since no one of them need hear
 * from t authorities. It keeps none: a worker drops one whose author has signed a later time.
 */
record CloseAssembly(Manifest manifest, CertifiedLog log, Instant deadline) {
  /** From workers' answers to a signature on the close. It may block to read the log. */
  Optional<Close> from(List<Response> answers) {
    Map<Integer, CloseSignature> signatures = new TreeMap<>();
    for (Response answer : answers) {
      for (CloseSignature one : listIn(answer)) {
        if (!signatures.containsKey(one.authority()) && fits(one)) {
          signatures.put(one.authority(), one);
        }
      }
    }
    return signatures.size() < manifest.definition().threshold()
        ? Optional.empty()
        : Optional.of(Close.scheduled(manifest, List.copyOf(signatures.values())));
  }

  private List<CloseSignature> listIn(Response answer) {
    try {
      return SignatureList.decodeCloses(manifest, answer.body());
    } catch (IllegalArgumentException refusalOrLie) {
      return List.of();
    }
  }

  /** A liar's signature for another log would spoil the entry. */
  private boolean fits(CloseSignature one) {
    TreeHead head = one.head();
    try {
      return one.deadline().equals(deadline)
          && head.size() <= log.size()
          && log.root(head.size()).equals(head.root());
    } catch (IOException e) {
      return false; // The next round tries again.
    }
  }
}
