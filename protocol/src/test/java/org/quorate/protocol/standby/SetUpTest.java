package org.quorate.protocol.standby;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.quorate.protocol.standby.Fixtures.ELECTION;
import static org.quorate.protocol.standby.Fixtures.MANIFEST;
import static org.quorate.protocol.standby.Fixtures.STANDARD;

import java.security.MessageDigest;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.group.FixedBase;
import org.quorate.group.Point;
import org.quorate.group.Scalar;
import org.quorate.group.SigningKey;
import org.quorate.lab.fixture.memory.Rehearsal;
import org.quorate.protocol.definition.BallotLayout;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.Generators;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.definition.Parameters;
import org.quorate.protocol.definition.Terms;
import org.quorate.protocol.entries.Close;
import org.quorate.protocol.masking.AuthoritySecrets;
import org.quorate.protocol.roll.Credential;
import org.quorate.protocol.roll.Roll;
import org.quorate.protocol.roll.RollProof;
import org.quorate.protocol.scheme.BallotScheme;
import org.quorate.protocol.standby.sums.StandbyPrivateSums;
import org.quorate.tlog.Merkle;
import org.quorate.tlog.TreeHead;

class SetUpTest {
  private static final Definition DEFINITION = MANIFEST.definition();

  @Test
  void aRollOf4point2MillionPacks18AnswersInTwoLanes() {
    Parameters parameters = Rehearsal.standard(4_200_000, STANDARD.layout(), 2);
    assertEquals(23, parameters.digitBits());
    assertEquals(10, parameters.answersPerLane());
    assertEquals(2, parameters.lanes());
    assertEquals(4, Rehearsal.standard(8, STANDARD.layout(), 2).digitBits());
  }

  @Test
  void impossibleParametersAreRefused() {
    refused(() -> new Parameters(7, 1, BallotLayout.plain(18), 1, 10, 2));
    refused(() -> new Parameters(7, 8, BallotLayout.plain(18), 1, 10, 2));
    refused(() -> new Parameters(7, 4, BallotLayout.plain(0), 1, 10, 2));
    refused(() -> new Parameters(7, 4, BallotLayout.plain(18), 1, 0, 2));
    refused(() -> new Parameters(7, 4, BallotLayout.plain(18), 11, 4_200_000, 2));
    refused(() -> new Parameters(32, 4, BallotLayout.plain(256), 1, 10, 2));
  }

  @Test
  void oneAuthorityOrReplicaCannotBeListedTwice() {
    List<Definition.Authority> authorities = new ArrayList<>(DEFINITION.authorities());
    authorities.set(6, authorities.getFirst());
    refused(() -> definition(null, authorities, DEFINITION.replicas()));
    List<Definition.Replica> replicas = new ArrayList<>(DEFINITION.replicas());
    replicas.set(3, replicas.getFirst());
    refused(() -> definition(null, DEFINITION.authorities(), replicas));
  }

  @Test
  void aZoneThatThisJdkLacksIsKeptAndShownAsUtc() {
    Definition d = DEFINITION;
    byte[] bytes =
        new Definition(
                d.title(),
                d.questions(),
                d.threshold(),
                d.answersPerLane(),
                d.members(),
                d.opens(),
                d.closes(),
                "Mars/Olympus",
                d.grace(),
                d.salt(),
                null,
                d.authorities(),
                d.replicas(),
                d.version(),
                d.terms())
            .encode();
    assertArrayEquals(bytes, Definition.decode(bytes).encode());
    assertEquals(ZoneOffset.UTC, Definition.decode(bytes).zone());
  }

  @Test
  void theReplicasThatRunTheBoardCanAlwaysCertifyAHead() {
    for (int count = 1; count <= 4; count++) {
      Definition d =
          definition(null, DEFINITION.authorities(), DEFINITION.replicas().subList(0, count));
      List<AuthoritySecrets> secrets =
          IntStream.rangeClosed(1, 7).mapToObj(ELECTION::secrets).toList();
      assertEquals(List.of(1, 2, 3, 3).get(count - 1), d.quorum());
      assertTrue(Rehearsal.of(d, secrets).manifest().policy().quorum() <= d.quorum());
    }
  }

  @Test
  void aManifestWithAnotherIdIsRefusedThoughItIsValidlySigned() {
    assertEquals(MANIFEST.origin(), Manifest.decode(MANIFEST.encode(), MANIFEST.id()).origin());
    byte[] other = Rehearsal.create(STANDARD, new Random(2)).manifest().encode();
    refused(() -> Manifest.decode(other, MANIFEST.id()));
  }

  @Test
  void aManifestNeedsEverySignatureOverEveryByte() {
    byte[] entry = MANIFEST.encode();
    for (int at = 0; at < entry.length; at += 7) {
      byte[] changed = Fixtures.flipped(entry, at);
      refused(() -> Manifest.decode(changed));
    }
  }

  @Test
  void aCodeSurvivesCaseSpacesDashesAndLookalikes() {
    Credential credential = ELECTION.credential(33);
    String code = credential.code(MANIFEST);
    assertTrue(code.matches("([0-9A-HJKMNP-TV-Z]{5}-){7}[0-9A-HJKMNP-TV-Z]{5}"));
    for (String typed :
        List.of(
            code.toLowerCase(Locale.ROOT),
            code.replace("-", ""),
            " " + code.replace("-", " \u2013\u00a0") + "\n",
            code.replace('0', 'O').replace('1', 'l'))) {
      Credential parsed = Credential.parse(MANIFEST, typed);
      assertEquals(33, parsed.member());
      assertArrayEquals(credential.secret(), parsed.secret());
    }
  }

  @Test
  void everySlipOfOneLetterIsCaught() {
    String code = ELECTION.credential(33).code(MANIFEST).replace("-", "");
    for (int at = 0; at < code.length(); at++) {
      for (char letter : "0123456789ABCDEFGHJKMNPQRSTUVWXYZ".toCharArray()) {
        String typed = code.substring(0, at) + letter + code.substring(at + 1);
        if (!typed.equals(code)) {
          refused(() -> Credential.parse(MANIFEST, typed));
        }
      }
    }
    refused(() -> Credential.parse(MANIFEST, code.substring(1)));
    Manifest other = Rehearsal.create(STANDARD, new Random(2)).manifest();
    refused(() -> Credential.parse(other, code));
  }

  @Test
  void anAuthorityAndItsMembersDeriveTheSameTable() {
    byte[] tail = Arrays.copyOfRange(ELECTION.roll(), 32 * 10, 32 * 40);
    assertArrayEquals(
        Arrays.copyOfRange(ELECTION.table(3), 32 * 10, 32 * 40),
        StandbyTable.entries(DEFINITION, 3, ELECTION.secrets(3), 10, tail));
    refused(() -> StandbyTable.entries(DEFINITION, 3, ELECTION.secrets(4), 10, tail));
  }

  @Test
  void aTablesSignatureNamesItsAuthorityAndRoll() {
    byte[] roll = MANIFEST.rollRoot();
    byte[] table = MANIFEST.tableRoot(3);
    byte[] signature = StandbyTable.sign(DEFINITION, 3, ELECTION.secrets(3), roll, table);
    StandbyTable.verify(DEFINITION, 3, roll, table, signature);
    refused(() -> StandbyTable.verify(DEFINITION, 4, roll, table, signature));
    refused(() -> StandbyTable.verify(DEFINITION, 3, table, table, signature));
  }

  @Test
  void aRollKeyMustBeAPointOtherThanTheIdentity() {
    byte[] roll = ELECTION.roll();
    Roll.check(roll, 0);
    for (byte filler : new byte[] {0, -1}) {
      Arrays.fill(roll, 32 * 3, 32 * 4, filler);
      String message = refused(() -> Roll.check(roll, 100));
      assertTrue(message.contains("member 103"), message);
    }
  }

  @Test
  void aRollProofIsBoundToItsMember() {
    RollProof proof = RollProof.decode(ELECTION.rollProof(9).encode());
    proof.verify(MANIFEST, 9);
    refused(() -> proof.verify(MANIFEST, 8));
    refused(() -> new RollProof(8, proof.key(), proof.path()).verify(MANIFEST, 8));
  }

  /** Nobody chose them, so nobody holds a trapdoor. */
  @Test
  void generatorsAreDistinctHashesOfFixedLabels() throws Exception {
    Generators bases = MANIFEST.generators();
    MessageDigest sha512 = MessageDigest.getInstance("SHA-512");
    assertEquals(
        Point.fromUniformBytes(sha512.digest("\023quorate/1/generatorH\0\0\0".getBytes(US_ASCII))),
        bases.h.point());
    assertEquals(
        Point.fromUniformBytes(sha512.digest("\023quorate/1/generatorJ\7\0\1".getBytes(US_ASCII))),
        bases.j.getLast().point());
    List<FixedBase> fixed = List.of(FixedBase.BASE, bases.h);
    assertEquals(
        2 + 2 + 18 + 18 + 14,
        Stream.of(fixed, bases.g, bases.k, bases.u, bases.j)
            .flatMap(List::stream)
            .map(FixedBase::point)
            .distinct()
            .count());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void onlyTheNamedOfficerCanOrderAClose(int version) {
    SigningKey officer = SigningKey.of(Scalar.of(77));
    Definition definition =
        definition(
            officer.verifyingKey().encode(), DEFINITION.authorities(), DEFINITION.replicas());
    List<AuthoritySecrets> secrets =
        IntStream.rangeClosed(1, 7).mapToObj(ELECTION::secrets).toList();
    if (version == 1) {
      definition = definition.with(1, Terms.NONE);
    }
    Manifest manifest = Rehearsal.of(definition, secrets).manifest();
    TreeHead head = new TreeHead(1, Merkle.leaf(manifest.encode()));
    Instant now = definition.opens();
    Close order = Close.ordered(manifest, officer, now, head);
    assertTrue(Close.decode(manifest, order.encode(manifest)).byOfficer());
    assertEquals(version == 1 ? List.of() : List.of(head), order.heads());

    refused(() -> Close.ordered(manifest, SigningKey.of(Scalar.of(78)), now, head));
    refused(() -> Close.ordered(MANIFEST, officer, now, head));
    Manifest next = Rehearsal.of(definition, secrets).manifest();
    byte[] unsigned = new Close.Version1(null).encode(manifest);
    refused(() -> Close.decode(next, unsigned));
    if (version == 1) {
      assertFalse(Close.decode(manifest, unsigned).byOfficer());
    } else {
      refused(() -> Close.decode(manifest, unsigned));
    }
    refused(() -> Close.decode(next, order.encode(next)));
  }

  @Test
  void erasedSecretsCanSignAndNothingElse() {
    AuthoritySecrets secrets = AuthoritySecrets.decode(ELECTION.secrets(1).encode());
    var _ = BallotScheme.of(MANIFEST).issuer(1, secrets);
    AuthoritySecrets erased = AuthoritySecrets.decode(secrets.erased().encode());
    assertTrue(erased.isErased());
    assertEquals(2 + 32 + 1, erased.encode().length);
    assertThrows(IllegalStateException.class, () -> new StandbyPrivateSums(MANIFEST, 1, erased));
  }

  private static Definition definition(
      byte @Nullable [] officer,
      List<Definition.Authority> authorities,
      List<Definition.Replica> replicas) {
    Definition d = DEFINITION;
    return new Definition(
        d.title(),
        d.questions(),
        d.threshold(),
        d.answersPerLane(),
        d.members(),
        d.opens(),
        d.closes(),
        d.zone().getId(),
        d.grace(),
        d.salt(),
        officer,
        authorities,
        replicas,
        d.version(),
        d.terms());
  }

  private static String refused(Executable executable) {
    return assertThrows(IllegalArgumentException.class, executable).getMessage();
  }
}
