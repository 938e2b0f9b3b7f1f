package org.quorate.host;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.quorate.host.Asked.assertRefused;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.base.ByteWriter;
import org.quorate.election.AuthorityKeyring;
import org.quorate.election.CredentialSeed;
import org.quorate.election.ElectionFolder;
import org.quorate.election.Progress;
import org.quorate.election.SetUp;
import org.quorate.election.standing.Acceptance;
import org.quorate.election.standing.HostAnswer;
import org.quorate.election.standing.HostAnswer.Stage;
import org.quorate.election.standing.OrganiserCall;
import org.quorate.election.standing.VoteRequest;
import org.quorate.net.Request;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.encoding.Label;
import org.quorate.protocol.masking.CastingRequest;
import org.quorate.protocol.roll.MemberKey;
import org.quorate.protocol.roll.MemberMessage;
import org.quorate.tlog.Sha256;

/** A host's set-up and erasing, cut short after each file that it writes, and given wrong files. */
class InterruptedSetUpTest {
  private Path dir;
  private Asked all;
  private VoteRequest request;
  private byte[] roll;
  private CredentialSeed seed;

  /** Each host's latest answer that held anything. */
  private final Map<Integer, HostAnswer> given = new TreeMap<>();

  @BeforeEach
  void ask(@TempDir Path temporary) throws IOException {
    dir = temporary;
    all = new Asked(dir);
    request = all.usual();
    for (int host = 0; host < 4; host++) {
      folder(host).store(request);
      folder(host).decide(true);
      step(host, Stage.ASKED, List.of());
    }
    Definition definition =
        request.define(ofAll(4, HostAnswer::acceptance).stream().map(Acceptance::decode).toList());
    seed = CredentialSeed.generate(definition, new byte[32]);
    SetUp.define(dir.resolve("hers"), definition, Progress.NONE).publishRoll(seed);
    roll = Files.readAllBytes(dir.resolve("hers").resolve(ElectionFolder.columnName(0)));
  }

  private VoteFolder folder(int host) {
    return all.hosts.get(host).vote(request.idHex());
  }

  /** Each is taken by a new process, as it were. */
  private HostAnswer step(int host, Stage stage, List<byte[]> parts) throws IOException {
    HostFolder own = all.hosts.get(host);
    byte[] call = OrganiserCall.sign(all.organiser, own.self(), request, stage.step(), parts);
    HostAnswer answer =
        new VoteSetUp(folder(host), request, own.signing).answer(OrganiserCall.verify(call));
    if (answer.stage() != Stage.SET_UP) {
      given.put(host, answer);
    }
    return answer;
  }

  private List<byte[]> ofAll(int hosts, Function<HostAnswer, byte[]> part) {
    return given.values().stream().limit(hosts).map(part).toList();
  }

  private List<byte[]> piece(byte[] bytes, long offset) {
    byte[] piece =
        Arrays.copyOfRange(bytes, (int) offset, Math.min(bytes.length, (int) offset + 100));
    return List.of(Sha256.of(roll), new ByteWriter().u64(offset).bytes(), piece);
  }

  private List<byte[]> wanted(HostAnswer answer) {
    return switch (answer.stage()) {
      case WANTS_ACCEPTANCES -> ofAll(4, HostAnswer::acceptance);
      case WANTS_ROLL -> piece(roll, answer.rollBytes());
      case WANTS_ESCROW_KEYS -> ofAll(3, HostAnswer::escrowKey);
      default ->
          Stream.concat(
                  ofAll(3, HostAnswer::escrowKey).stream(),
                  ofAll(3, HostAnswer::signature).stream())
              .toList();
    };
  }

  /** Every call comes twice. */
  private void bring(int host, Stage to) throws IOException {
    HostAnswer answer = step(host, Stage.ASKED, List.of());
    for (int calls = 0; answer.stage().compareTo(to) < 0; calls++) {
      assertTrue(calls < 20, "it stays at " + answer.stage());
      List<byte[]> parts = wanted(answer);
      step(host, answer.stage(), parts);
      answer = step(host, answer.stage(), parts);
    }
  }

  private void bringAll(Stage... stages) throws IOException {
    for (Stage stage : stages) {
      for (int host = 0; host < 4; host++) {
        bring(host, stage);
      }
    }
  }

  private byte[] manifest(int host) throws IOException {
    return ElectionFolder.openAndCheck(folder(host).election, Progress.NONE).manifestBytes();
  }

  @Test
  void aKillAfterAnyFileEndsInTheSameElection() throws IOException {
    bringAll(Stage.WANTS_ESCROW_KEYS, Stage.WANTS_SIGNATURES, Stage.SET_UP);
    byte[] signed = manifest(1);
    // The last that it writes comes first.
    List<String> written =
        List.of(
            "election/manifest",
            "election/policy",
            "election/.index",
            "election/signatures/manifest-3",
            "election/signatures/manifest-2",
            "election/signatures/manifest-1",
            "authority.key.signed",
            "election/escrow-keys/3",
            "election/escrow-keys/2",
            "election/escrow-keys/1",
            "election/" + ElectionFolder.columnName(0),
            "election/definition");
    for (int lost = 1; lost <= written.size(); lost++) {
      for (String name : written.subList(0, lost)) {
        try (Stream<Path> files = Files.walk(folder(0).dir.resolve(name))) {
          for (Path file : files.toList().reversed()) {
            Files.delete(file);
          }
        }
      }
      if (lost == written.size()) {
        try (Stream<Path> left = Files.walk(folder(0).dir)) {
          assertEquals(
              Set.of("request", "decision", "authority.key", "replica.key"),
              left.filter(Files::isRegularFile)
                  .map(file -> file.getFileName().toString())
                  .collect(Collectors.toSet()));
        }
      }
      bring(0, Stage.SET_UP);
      assertArrayEquals(signed, manifest(0), written.get(lost - 1));
    }
  }

  @Test
  void aKillBetweenItsTwoKeyFilesKeepsTheFirst() throws IOException {
    Acceptance before = Acceptance.decode(step(0, Stage.ASKED, List.of()).acceptance());
    List<byte[]> accepted = ofAll(4, HostAnswer::acceptance);
    Files.delete(folder(0).replicaKeys);
    assertEquals(
        before.authority(),
        Acceptance.decode(step(0, Stage.ASKED, List.of()).acceptance()).authority());
    assertRefused("has lost the keys", () -> step(0, Stage.WANTS_ACCEPTANCES, accepted));
  }

  @Test
  void aSpoiltRollIsSentAgain() throws IOException {
    bring(0, Stage.WANTS_ROLL);
    assertEquals(100, step(0, Stage.WANTS_ROLL, piece(new byte[roll.length], 0)).rollBytes());
    bring(0, Stage.WANTS_ESCROW_KEYS);
    assertArrayEquals(
        roll, Files.readAllBytes(folder(0).election.resolve(ElectionFolder.columnName(0))));
  }

  @Test
  void wrongKeysAndSignaturesAreRefusedAndBlockNothing() throws IOException {
    bringAll(Stage.WANTS_ESCROW_KEYS);
    assertRefused(
        "is not the escrow key",
        () -> step(0, Stage.WANTS_ESCROW_KEYS, ofAll(3, HostAnswer::escrowKey).reversed()));
    bringAll(Stage.WANTS_SIGNATURES);
    List<byte[]> swapped = new ArrayList<>(wanted(step(0, Stage.ASKED, List.of())));
    Collections.swap(swapped, 4, 5);
    assertRefused("is not the signature", () -> step(0, Stage.WANTS_SIGNATURES, swapped));
    bringAll(Stage.SET_UP);
    assertArrayEquals(manifest(3), manifest(0));
  }

  /** As a new process does. */
  private Ending.Step finishEnding(int host, Instant now) throws IOException {
    Ending ending = folder(host).ending();
    Ending.Step step = ending.due(now);
    if (step == Ending.Step.ERASE || step == Ending.Step.ERASE_WITHOUT_RESULT) {
      ending.erase(step == Ending.Step.ERASE);
    }
    return step;
  }

  @Test
  void aKillAfterAnyFileOfAWithdrawalEndsWithNoKeysAndNoRoll() throws IOException {
    bringAll(Stage.WANTS_ESCROW_KEYS);
    List<String> gone = List.of("authority.key", "replica.key", "election/definition");
    for (int host = 0; host < 4; host++) {
      folder(host).noteWithdrawn();
      for (String name : gone.subList(0, host)) {
        folder(host).ending().orderErasing();
        Files.deleteIfExists(folder(host).dir.resolve(name));
      }
      assertEquals(VoteFolder.State.WITHDRAWN, folder(host).state());
      assertEquals(Ending.Step.ERASE_WITHOUT_RESULT, finishEnding(host, Asked.NOW));
      assertEquals(Ending.Step.NONE, finishEnding(host, Asked.NOW));
      try (Stream<Path> left = Files.list(folder(host).dir)) {
        assertEquals(
            Set.of("request", "decision", "withdrawn", "erase", "erased"),
            left.map(file -> file.getFileName().toString())
                .filter(name -> !name.endsWith(".signed"))
                .collect(Collectors.toSet()));
      }
    }
  }

  /** B2700. Its board may be down, or its disk quota full, with receipted ballots in the log. */
  @Test
  void noTimeErasesTheSecretsOfAVoteWithNoResult() throws IOException {
    bringAll(Stage.WANTS_ESCROW_KEYS, Stage.WANTS_SIGNATURES, Stage.SET_UP);
    for (int days : List.of(0, 31, 365, 36_500)) {
      Instant now = request.erases().plus(Duration.ofDays(days));
      assertEquals(Ending.Step.AWAIT_RESULT, finishEnding(0, now), days + " days late");
    }
    assertFalse(AuthorityKeyring.read(folder(0).authorityKeys).secrets().isErased());
    assertTrue(folder(0).state().isLive());
  }

  /** B2701. Others may have started, and every ballot then holds a share for this one. */
  @Test
  void anAuthorityThatHasSignedKeepsItsSecretsThoughItWasNeverStarted() throws IOException {
    bringAll(Stage.WANTS_ESCROW_KEYS, Stage.WANTS_SIGNATURES);
    bring(3, Stage.SET_UP);
    assertEquals(Ending.Step.AWAIT_RESULT, finishEnding(0, request.erases()));
    bring(0, Stage.SET_UP);
    assertArrayEquals(manifest(3), manifest(0));
    assertFalse(AuthorityKeyring.read(folder(0).authorityKeys).secrets().isErased());
  }

  @Test
  void erasingWaitsForAResultAndOnceBegunSurvivesAKillAndAClockThatIsSetBack() throws IOException {
    bringAll(Stage.WANTS_ESCROW_KEYS, Stage.WANTS_SIGNATURES, Stage.SET_UP);
    assertRefused("members may have voted", () -> folder(0).noteWithdrawn());
    // The hosts have been down for a year.
    Instant back = request.erases().plus(Duration.ofDays(365));
    for (int host = 0; host < 3; host++) {
      assertEquals(Ending.Step.NONE, finishEnding(host, request.erases().minusSeconds(1)));
      assertEquals(Ending.Step.AWAIT_RESULT, finishEnding(host, back));
    }
    folder(0).ending().orderErasing();
    finishEnding(0, back);

    // One is killed once it has decided, and one once its key file is erased.
    folder(1).ending().orderErasing();
    folder(2).ending().orderErasing();
    AuthorityKeyring.erase(folder(2).authorityKeys);
    for (int host = 0; host < 3; host++) {
      finishEnding(host, Asked.NOW);
      assertEquals(Ending.Step.NONE, finishEnding(host, back));
      assertEquals(VoteFolder.State.ERASED, folder(host).state());
      assertTrue(AuthorityKeyring.read(folder(host).authorityKeys).secrets().isErased());
      assertArrayEquals(manifest(3), manifest(host));
    }

    Path half = folder(0).dir.resolveSibling(request.idHex() + Ending.DELETED);
    Files.move(folder(0).dir, half);
    assertEquals(List.of(), all.hosts.get(0).votes());
    all.hosts.get(0).finishDeleting();
    assertFalse(Files.exists(half));
  }

  @Test
  void aRequestThatIsNeverDefinedEndsAtItsCloseAndOneWithNoStartOnItsDay() throws IOException {
    bring(1, Stage.WANTS_ESCROW_KEYS);
    finishEnding(0, request.sketch().closes());
    assertEquals(VoteFolder.State.ABANDONED, folder(0).state());
    assertEquals(Ending.Step.NONE, finishEnding(1, request.sketch().closes()));
    finishEnding(1, request.erases());
    assertEquals(VoteFolder.State.ABANDONED, folder(1).state());
    assertEquals(Ending.Step.DELETE, finishEnding(1, request.erases().plus(Duration.ofDays(31))));
  }

  @Test
  void aSleepingVoteTellsItsMembersFromStrangers() throws IOException {
    bringAll(Stage.WANTS_ESCROW_KEYS, Stage.WANTS_SIGNATURES, Stage.SET_UP);
    Manifest manifest = ElectionFolder.readManifest(folder(0).election);
    Predicate<byte[]> passes =
        body ->
            new MemberCheck(folder(0).election, manifest, 1)
                .isMembers(Request.post("/open", body))
                .join();
    assertTrue(passes.test(open(manifest, seed, 1)));
    assertFalse(passes.test(open(manifest, seed, 2)));
    assertFalse(
        passes.test(
            open(manifest, CredentialSeed.generate(manifest.definition(), new byte[32]), 1)));
    assertFalse(passes.test(new byte[200]));
  }

  private static byte[] open(Manifest manifest, CredentialSeed codes, int authority) {
    MemberKey key = MemberKey.derive(manifest, List.of(codes.credential(2))).getFirst();
    var draft =
        CastingRequest.draft(key, CastingRequest.Step.OPEN, authority, new byte[32], new byte[9]);
    return MemberMessage.all(manifest, Label.REQUEST, List.of(draft)).getFirst();
  }

  @Test
  void theFirstDecisionStandsAndAnAbandonedVoteLosesItsKeys() throws IOException {
    assertRefused("agreed to already", () -> folder(0).decide(false));
    folder(0).ending().erase(true);
    folder(0).ending().erase(true);
    assertEquals(VoteFolder.State.ABANDONED, folder(0).state());
    assertFalse(Files.exists(folder(0).authorityKeys) || Files.exists(folder(0).replicaKeys));
  }
}
