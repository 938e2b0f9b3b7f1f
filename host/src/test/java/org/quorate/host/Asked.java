package org.quorate.host;

import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.function.Executable;
import org.quorate.election.AuthorityAddresses;
import org.quorate.election.AuthorityKeyring;
import org.quorate.election.ReplicaAddresses;
import org.quorate.election.ReplicaKeyring;
import org.quorate.election.standing.Acceptance;
import org.quorate.election.standing.Organisation;
import org.quorate.election.standing.OrganiserKey;
import org.quorate.election.standing.VoteRequest;
import org.quorate.group.Entropy;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.Term;
import org.quorate.protocol.definition.Terms;

/** Five hosts' folders, an organiser, and requests of hers. Nothing runs. */
final class Asked {
  static final Instant NOW = Instant.parse("2030-05-01T00:00:00Z");

  final OrganiserKey organiser = OrganiserKey.generate("Kestrel");
  final List<HostFolder> hosts = new ArrayList<>();

  Asked(Path dir) throws IOException {
    for (int i = 0; i < 5; i++) {
      hosts.add(
          HostFolder.create(
              dir.resolve("h" + i), "Host " + i, "h" + i + ".example:443", true, true));
    }
  }

  List<Organisation> lines(int... which) {
    return Arrays.stream(which).mapToObj(i -> hosts.get(i).self()).toList();
  }

  /** Of five members, with the first three hosts as authorities and the first four as replicas. */
  VoteRequest usual() {
    return request(lines(0, 1, 2), lines(0, 1, 2, 3));
  }

  VoteRequest request(List<Organisation> authorities, List<Organisation> replicas) {
    return request(authorities, replicas, sketch(authorities.size(), replicas.size()));
  }

  VoteRequest request(
      List<Organisation> authorities, List<Organisation> replicas, Definition sketch) {
    return new VoteRequest(
        organiser.organiser(), authorities, replicas, sketch, NOW.plus(Duration.ofDays(30)));
  }

  static Definition sketch(int authorities, int replicas) {
    return sketch(authorities, replicas, null);
  }

  @SuppressWarnings("NullAway") // It misses the @Nullable of officerKey in a compiled record.
  static Definition sketch(int authorities, int replicas, byte @Nullable [] officer) {
    Terms terms = Terms.NONE.with(Term.MINIMUM_TURNOUT, 1);
    List<String> questions = List.of("Agreed?");
    return new Definition(
        "Vote",
        questions,
        authorities / 2 + 1,
        Definition.defaultPacking(Definition.VERSION, questions, 5, terms),
        5,
        NOW,
        NOW.plus(Duration.ofDays(1)),
        "UTC",
        Duration.ZERO,
        Entropy.bytes(32),
        officer,
        Stream.generate(
                () ->
                    AuthorityKeyring.generate()
                        .card()
                        .asAuthority("Mallory", AuthorityAddresses.single("mallory.example:443")))
            .limit(authorities)
            .toList(),
        Stream.generate(
                () ->
                    ReplicaKeyring.generate()
                        .card()
                        .asReplica(
                            "Mallory",
                            ReplicaAddresses.single("mallory.example:444", "mallory.example:445")))
            .limit(replicas)
            .toList(),
        Definition.VERSION,
        terms);
  }

  /** With new keys. */
  Acceptance accept(VoteRequest request, int host) {
    Organisation self = hosts.get(host).self();
    return Acceptance.sign(
        request,
        Optional.of(AuthorityKeyring.generate().card())
            .filter(_ -> request.authorities().contains(self)),
        Optional.of(ReplicaKeyring.generate().card())
            .filter(_ -> request.replicas().contains(self)),
        hosts.get(host).signing);
  }

  static void assertRefused(String words, Executable step) {
    String said = assertThrows(IllegalArgumentException.class, step).getMessage();
    assertTrue(said.contains(words), said);
  }
}
