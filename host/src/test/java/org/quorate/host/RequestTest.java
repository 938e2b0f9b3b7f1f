package org.quorate.host;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.quorate.host.Asked.NOW;
import static org.quorate.host.Asked.assertRefused;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.election.Card;
import org.quorate.election.OfficerKeyring;
import org.quorate.election.standing.Acceptance;
import org.quorate.election.standing.ExtensionCall;
import org.quorate.election.standing.HostAnswer;
import org.quorate.election.standing.Organisation;
import org.quorate.election.standing.OrganiserCall;
import org.quorate.election.standing.VoteRequest;
import org.quorate.group.SigningKey;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.Term;

/** What an organiser can and cannot get into a vote. */
class RequestTest {
  private Asked all;
  private Organisation self;

  @BeforeEach
  void install(@TempDir Path dir) throws IOException {
    all = new Asked(dir);
    self = all.hosts.getFirst().self();
  }

  private List<Acceptance> accepted(VoteRequest request) {
    return new ArrayList<>(IntStream.range(0, 4).mapToObj(i -> all.accept(request, i)).toList());
  }

  private Permission rule(Permission.Rule rule) {
    return new Permission(all.organiser.organiser(), 5, 2, 30, 100, Optional.of(rule));
  }

  @Test
  void theDefinitionTakesNoPartyFromTheSketch() {
    Definition sketch = Asked.sketch(3, 4).with(Term.OWN_REPLICAS, List.of(4, 3, 2));
    VoteRequest request = all.request(all.lines(0, 1, 2), all.lines(3, 0, 1, 4), sketch);
    List<Acceptance> given = IntStream.range(0, 5).mapToObj(i -> all.accept(request, i)).toList();
    Definition definition = VoteRequest.decode(request.encode()).define(given);
    assertEquals(List.of(2, 3, 0), definition.terms().get(Term.OWN_REPLICAS).orElseThrow());
    assertFalse(
        new String(definition.encode(), UTF_8).toLowerCase(Locale.ROOT).contains("mallory"));
    assertEquals(given.get(3).replica().orElseThrow(), Card.of(definition.replica(1)));
    assertEquals(given.get(2).authority().orElseThrow(), Card.of(definition.authority(3)));
    assertArrayEquals(request.id(), definition.salt());
  }

  @Test
  void anAcceptanceIsGoodOnlyForItsVoteAndItsOrganisation() {
    VoteRequest request = all.usual();
    List<Acceptance> given = accepted(request);
    given.set(1, all.accept(all.usual(), 1));
    assertRefused("Host 1 did not sign", () -> request.define(given));
    given.set(1, given.get(2));
    assertRefused("Host 1 did not sign", () -> request.define(given));
    assertRefused("every organisation", () -> request.define(accepted(request).subList(0, 3)));
  }

  @Test
  void noOrganisationIsSeatedTwiceOrUnderTwoLines() {
    assertRefused(
        "an authority twice", () -> all.request(all.lines(0, 1, 1), all.lines(0, 1, 2, 3)));
    assertRefused("a replica twice", () -> all.request(all.lines(0, 1, 2), all.lines(0, 1, 2, 2)));
    Organisation other = all.lines(4).getFirst();
    for (Organisation twin :
        List.of(
            new Organisation("HOST 0", other.address(), true, true, other.pin(), other.key()),
            new Organisation(other.name(), self.address(), true, true, other.pin(), other.key()),
            new Organisation(other.name(), other.address(), true, true, self.pin(), other.key()),
            new Organisation(other.name(), other.address(), true, true, other.pin(), self.key()))) {
      assertRefused(
          "may be one organisation",
          () -> all.request(List.of(self, twin, all.lines(1).getFirst()), all.lines(0, 1, 2, 3)));
    }
  }

  @Test
  void aRuleAgreesOnlyAmongItsPartnersAndAtItsThreshold() {
    Permission four = rule(new Permission.Rule(all.lines(1, 2, 3), 2));
    assertEquals(Optional.empty(), four.objection(all.usual(), self));
    assertTrue(
        four.objection(all.request(all.lines(0, 1, 2), all.lines(0, 1, 2, 4)), self).isPresent());
    assertTrue(
        four.objection(all.request(all.lines(0, 1, 2), all.lines(0, 1, 2)), self).isPresent());

    Organisation real = all.lines(3).getFirst();
    Organisation impostor =
        new Organisation(
            real.name(),
            real.address(),
            true,
            true,
            real.pin(),
            SigningKey.generate().verifyingKey());
    List<Organisation> board =
        Stream.concat(all.lines(0, 1, 2).stream(), Stream.of(impostor)).toList();
    assertTrue(four.objection(all.request(all.lines(0, 1, 2), board), self).isPresent());

    Permission five = rule(Permission.Rule.among(self, all.lines(1, 2, 3, 4)));
    assertEquals(Optional.of("its rule needs a threshold of 3"), five.objection(all.usual(), self));
  }

  @Test
  void aRuleDoesNotAgreeToAnEarlyCloseAfterFewBallots() {
    Permission permission = rule(new Permission.Rule(all.lines(1, 2, 3), 2));
    Definition closable = Asked.sketch(3, 4, OfficerKeyring.generate().card().asOfficerKey());
    for (int least = 1; least <= 5; least++) {
      VoteRequest request =
          all.request(
              all.lines(0, 1, 2),
              all.lines(0, 1, 2, 3),
              closable.with(Term.MINIMUM_TURNOUT, least));
      assertEquals(least < 3, permission.objection(request, self).isPresent());
    }
  }

  @Test
  void aRequestPastALimitIsRefused() {
    Permission permission = rule(new Permission.Rule(List.of(), 1));
    permission.requireWithin(all.usual(), 1, NOW);
    assertRefused("2 votes at once", () -> permission.requireWithin(all.usual(), 2, NOW));
    assertRefused("30 days", () -> permission.requireWithin(all.usual(), 0, NOW.minusSeconds(1)));
    assertRefused(
        "has passed", () -> permission.requireWithin(all.usual(), 0, NOW.plus(Duration.ofDays(1))));
    Definition spared = Asked.sketch(3, 4).with(Term.REGISTRARS, 1).with(Term.SPARES, 1);
    VoteRequest large = all.request(all.lines(0, 1, 2), all.lines(0, 1, 2, 3), spared);
    assertRefused("up to 5 members", () -> permission.requireWithin(large, 0, NOW));
  }

  @Test
  void aLineSurvivesAMailProgramAndNoOtherChange() {
    Organisation named =
        new Organisation("Süd & <Co>/2", self.address(), false, true, self.pin(), self.key());
    String line = named.line();
    assertEquals(
        named,
        Organisation.parse(
            "Ours:\n> " + line.substring(0, 70) + "\n> " + line.substring(70) + "\nand so on"));
    for (int at = 0; at < line.length(); at++) {
      String changed =
          line.substring(0, at) + (line.charAt(at) == '1' ? '2' : '1') + line.substring(at + 1);
      assertThrows(IllegalArgumentException.class, () -> Organisation.parse(changed), changed);
    }
  }

  @Test
  void aChangedCallOrPermissionIsRefusedAndNoDecoderFailsInAnotherWay() {
    VoteRequest request = all.usual();
    byte[] call =
        OrganiserCall.sign(
            all.organiser, self, request, OrganiserCall.Step.SIGN, List.of(new byte[3]));
    assertEquals(request.idHex(), OrganiserCall.verify(call).voteHex());
    Permission permission = rule(new Permission.Rule(all.lines(1), 2));
    assertEquals(permission, Permission.decode(permission.encode()));
    assertEquals(0, survivors(call, OrganiserCall::verify));
    assertEquals(0, survivors(permission.encode(), Permission::decode));
    assertEquals(
        0,
        survivors(
            all.accept(request, 0).encode(),
            bytes -> Acceptance.decode(bytes).verify(request, self)));
    var _ =
        survivors(
            request.encode(),
            bytes -> assertNotEquals(request.idHex(), VoteRequest.decode(bytes).idHex()));
    var _ = survivors(HostAnswer.only(HostAnswer.Stage.ASKED, "note").encode(), HostAnswer::decode);
    var _ = survivors(new ExtensionCall(Asked.NOW, "why").encode(), ExtensionCall::decode);
    var _ = survivors(ExtensionCall.Answer.APPROVED.encode(), ExtensionCall.Answer::decode);
    var _ = survivors(new Need(Need.Reason.DUTY, 1, 2, 3, 4).encode(), Need::decode);
  }

  /** How many of some changes to these bytes are not refused. */
  private static int survivors(byte[] whole, Consumer<byte[]> read) {
    Random random = new Random(68);
    int taken = 0;
    for (int round = 0; round < 300; round++) {
      byte[] changed =
          round % 5 == 0 ? Arrays.copyOf(whole, random.nextInt(whole.length)) : whole.clone();
      if (changed.length == whole.length) {
        changed[random.nextInt(whole.length)] ^= (byte) 0x80;
      }
      try {
        read.accept(changed);
        taken++;
      } catch (IllegalArgumentException refused) {
        assertNotNull(refused.getMessage());
      }
    }
    return taken;
  }
}
