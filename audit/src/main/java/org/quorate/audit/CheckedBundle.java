package org.quorate.audit;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.quorate.client.reading.Entries;
import org.quorate.protocol.ballot.BallotVerifier;
import org.quorate.protocol.ballot.VerifiedBallot;
import org.quorate.protocol.batch.Result;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.encoding.Entry;
import org.quorate.protocol.scheme.TallyScheme;
import org.quorate.protocol.tally.PublicSums;

/**
 * A bundle after the work that needs no other bundle, which is all the curve arithmetic.
 *
 * @param faults why an entry is invalid, by log position
 * @param sums over the valid ballots
 * @param sealing likewise
 */
record CheckedBundle(Entries entries, Map<Long, String> faults, PublicSums sums, Sealing sealing) {
  static CheckedBundle check(Entries entries, BallotVerifier verifier, Manifest manifest) {
    Map<Long, String> faults = new HashMap<>();
    List<byte[]> ballots = new ArrayList<>();
    List<Long> positions = new ArrayList<>();
    long position = entries.start();
    for (byte[] entry : entries.entries()) {
      try {
        if (Entry.kind(entry) == Entry.Kind.BALLOT) {
          ballots.add(entry);
          positions.add(position);
        }
      } catch (IllegalArgumentException e) {
        faults.put(position, String.valueOf(e.getMessage()));
      }
      position++;
    }
    List<Result<VerifiedBallot>> results = verifier.verify(ballots);
    List<VerifiedBallot> valid = new ArrayList<>();
    for (int i = 0; i < results.size(); i++) {
      if (results.get(i).ok()) {
        valid.add(results.get(i).value());
      } else {
        faults.put(positions.get(i), "invalid ballot: " + results.get(i).cause());
      }
    }
    PublicSums sums = TallyScheme.of(manifest).publicSums();
    sums.add(valid);
    return new CheckedBundle(
        entries, faults, sums, Sealing.of(manifest.parameters().authorities(), valid));
  }
}
