package org.quorate.setup.electionfile;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.quorate.election.standing.Organisation;
import org.quorate.election.standing.Organiser;
import org.quorate.election.standing.VoteRequest;
import org.quorate.protocol.definition.Definition;

/**
 * The standing services that an election file names, in place of parties who run nodes themselves.
 *
 * @param keptFor how long after the closing time the authorities keep the vote's secrets
 */
public record HostedParties(
    List<Organisation> authorities, List<Organisation> replicas, Duration keptFor) {
  static final String HOST = "host";
  static final String ERASE_AFTER = "erase_after_days";

  /** Stands in for a vote's id, which there is none of until it is asked for. */
  static final String NO_VOTE = "0".repeat(64);

  private static final int DEFAULT_DAYS = 30;

  /** Empty if the file names no host. */
  static Optional<HostedParties> of(
      TomlTable top, List<TomlTable> authorities, List<TomlTable> replicas) {
    if (Stream.concat(authorities.stream(), replicas.stream()).noneMatch(one -> one.has(HOST))) {
      if (top.has(ERASE_AFTER)) {
        throw top.wrong(ERASE_AFTER, "is only for a vote whose organisations each have a host.");
      }
      return Optional.empty();
    }
    int days = top.number(ERASE_AFTER, DEFAULT_DAYS);
    if (days < 1) {
      throw top.wrong(ERASE_AFTER, "must be 1 or more.");
    }
    return Optional.of(
        new HostedParties(
            authorities.stream().map(HostedParties::organisation).toList(),
            replicas.stream().map(HostedParties::organisation).toList(),
            Duration.ofDays(days)));
  }

  private static Organisation organisation(TomlTable table) {
    if (!table.has(HOST)) {
      throw table.wrong(HOST, "is missing. Once one organisation has a host's line, all need one.");
    }
    for (String other :
        List.of(
            "name",
            "card",
            "address",
            "peer_address",
            "servers",
            "counter",
            "workers",
            "sequencer",
            "replica")) {
      if (table.has(other)) {
        throw table.wrong(other, "cannot go with a host's line, which says it all. Leave it out.");
      }
    }
    String line = table.text(HOST);
    try {
      return Organisation.parse(line);
    } catch (IllegalArgumentException e) {
      throw table.wrong(HOST, "is wrong: " + e.getMessage());
    }
  }

  public VoteRequest request(Organiser organiser, Definition sketch) {
    return new VoteRequest(
        organiser,
        authorities,
        replicas,
        sketch,
        sketch.closes().plus(sketch.grace()).plus(keptFor));
  }
}
