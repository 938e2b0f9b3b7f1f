package org.quorate.replica.sequencer;

import java.util.List;
import java.util.stream.IntStream;
import org.quorate.protocol.definition.Definition;

/**
 * The replicas that are one organisation with an authority. As many of them as the threshold could
 * have ballots read anyway, so every counter may take their joint word that a ballot is valid. See
 * journal/four-organisations-vouch.md.
 */
public record OwnReplicas(List<Integer> replicas, int threshold) {
  public static final OwnReplicas NONE = new OwnReplicas(List.of(), 1);

  public OwnReplicas {
    replicas = replicas.stream().distinct().sorted().toList();
  }

  public static OwnReplicas of(Definition definition) {
    return new OwnReplicas(
        IntStream.rangeClosed(1, definition.authorities().size())
            .mapToObj(definition::ownReplica)
            .filter(replica -> replica > 0)
            .toList(),
        definition.threshold());
  }

  /** Whether enough of them say that they verified the batch. It checks no signature. */
  boolean vouchFor(Certificate certificate) {
    List<Integer> verifiers =
        certificate.acks().stream().filter(Ack::verified).map(Ack::replica).toList();
    return replicas.stream().filter(verifiers::contains).count() >= threshold;
  }
}
