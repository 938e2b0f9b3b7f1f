package org.quorate.voter.site;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.quorate.group.SigningKey;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.definition.Term;
import org.quorate.protocol.definition.Terms;
import org.quorate.protocol.masking.AuthoritySecrets;
import org.quorate.tlog.Ed25519SecretKey;

/** A signed manifest of seven authorities at {@code aJ:1} and seven replicas at {@code rR:1}. */
final class SampleManifest {
  private SampleManifest() {}

  static Manifest make() {
    List<AuthoritySecrets> secrets = new ArrayList<>();
    List<Definition.Authority> authorities = new ArrayList<>();
    List<Definition.Replica> replicas = new ArrayList<>();
    for (int n = 1; n <= 7; n++) {
      secrets.add(AuthoritySecrets.generate());
      String address = "a" + n + ":1";
      authorities.add(
          new Definition.Authority(
              "Authority " + n,
              secrets.getLast().publicKeys(),
              filled(n),
              n == 7 ? List.of(address, "a7:2") : List.of(address),
              address));
      Ed25519SecretKey log = Ed25519SecretKey.generate();
      Ed25519SecretKey cosigner = Ed25519SecretKey.generate();
      replicas.add(
          new Definition.Replica(
              "Replica " + n,
              SigningKey.generate().verifyingKey().encode(),
              log.verifyingKey().bytes(),
              cosigner.verifyingKey().bytes(),
              filled(10 + n),
              List.of(new Definition.Worker("r" + n + ":1", "r" + n + ":2")),
              "r" + n + ":2"));
    }
    Definition definition =
        new Definition(
            "Test",
            List.of("First?", "Second?", "Third?"),
            4,
            3,
            160,
            Instant.parse("2020-01-01T00:00:00Z"),
            Instant.parse("2090-01-01T00:00:00Z"),
            "UTC",
            Duration.ZERO,
            filled(0),
            null,
            authorities,
            replicas,
            Definition.VERSION,
            Terms.NONE.with(Term.MINIMUM_TURNOUT, Definition.defaultMinimumTurnout(160)));
    Manifest.Draft draft =
        new Manifest.Draft(
            definition,
            filled(0),
            IntStream.rangeClosed(1, 7)
                .mapToObj(j -> secrets.get(j - 1).escrowKey(definition.hash(), j))
                .toList());
    return draft.seal(
        IntStream.rangeClosed(1, 7).mapToObj(j -> draft.sign(j, secrets.get(j - 1))).toList());
  }

  private static byte[] filled(int value) {
    byte[] bytes = new byte[32];
    Arrays.fill(bytes, (byte) value);
    return bytes;
  }
}
