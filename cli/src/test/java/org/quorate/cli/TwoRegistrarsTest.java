package org.quorate.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.quorate.cli.SmallElection.SITE;
import static org.quorate.cli.SmallElection.assertHolds;
import static org.quorate.cli.SmallElection.codesIn;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.election.CredentialSeed;
import org.quorate.election.ElectionFolder;
import org.quorate.election.Progress;
import org.quorate.election.SetUp;
import org.quorate.protocol.roll.Credential;
import org.quorate.protocol.roll.MemberKey;

/** The second registrar's list is in the opposite order. */
@Timeout(240)
class TwoRegistrarsTest {
  @TempDir Path dir;
  private SmallElection small;
  private Path reversed;

  @BeforeEach
  void define() throws IOException {
    small = new SmallElection(dir, "registrars = 2\nminimum_turnout = 1");
    List<String> rows = new ArrayList<>(Files.readAllLines(small.members).reversed());
    rows.addFirst(rows.removeLast());
    reversed = Files.write(dir.resolve("reversed.csv"), rows);
  }

  @AfterEach
  void stop() throws Exception {
    small.close();
  }

  private String roll(int status, int registrar, Object... words) {
    return small.command(
        status,
        Stream.concat(
                Stream.of("roll", words[0], "--secret=" + dir.resolve("secret-" + registrar)),
                Stream.of(words).skip(1))
            .toArray());
  }

  private String publish(int status, int registrar) {
    return roll(status, registrar, "publish", list(registrar), "--registrar", registrar);
  }

  private Path list(int registrar) {
    return registrar == 1 ? small.members : reversed;
  }

  private List<String> issue(int registrar) throws IOException {
    Path out = dir.resolve("codes-" + registrar);
    roll(0, registrar, "issue", list(registrar), SITE, "--out", out);
    assertHolds("\"link\",\"registrar\",", Files.readString(out));
    assertHolds(",\"" + registrar + "\",", Files.readString(out));
    return codesIn(Files.readString(out));
  }

  @Test
  void aMemberNeedsBothCodesAndAnAmendmentBothRegistrars() throws Exception {
    assertHolds("--registrar 1", roll(1, 1, "publish", small.members));
    assertHolds("commitment-2", publish(0, 1));
    assertFalse(Files.exists(small.election.resolve("registrars/half-1")));
    assertHolds("half-1", publish(0, 2));
    publish(0, 1);
    small.signAndStart();
    small.startLate();
    List<String> first = issue(1);
    List<String> second = issue(2).reversed();

    ElectionFolder folder = ElectionFolder.open(small.election);
    for (String half : List.of(first.get(0), second.get(0))) {
      MemberKey alone =
          MemberKey.derive(folder.manifest(), List.of(Credential.parse(folder.manifest(), half)))
              .getFirst();
      assertFalse(Arrays.equals(folder.rollKey(alone.member()), alone.publicKey()));
    }
    assertHolds("Put both", small.vote(1, first.get(0)));
    assertHolds("do not belong together", small.vote(1, first.get(0) + "\n" + second.get(1)));
    small.vote(0, second.get(0) + "\n" + first.get(0));
    assertHolds("has voted", roll(0, 2, "lookup", "01"));

    String request = "--request=" + dir.resolve("request");
    assertHolds("--request", roll(1, 1, "replace", "02", SITE));
    assertEquals(List.of(), codesIn(roll(3, 1, "replace", "02", SITE, request)));
    assertHolds("no request", roll(1, 2, "replace", "03", SITE, request));
    assertHolds("no request", roll(1, 2, "revoke", "02", request));
    String theirs = codesIn(roll(0, 2, "replace", "02", SITE, request)).getFirst();
    String hers = codesIn(roll(0, 1, "replace", "02", SITE, request)).getFirst();
    assertNotEquals(theirs, hers);
    small.vote(5, first.get(1) + "\n" + second.get(1));
    small.vote(0, hers + "\n" + theirs);

    roll(3, 1, "revoke", "03", request);
    small.vote(0, first.get(2) + "\n" + second.get(2));
    small.awaitStatus("3 of 5");
    roll(1, 2, "revoke", "03", request);
    roll(1, 1, "revoke", "03", request);
    small.command(0, "close", small.keys("officer"), "--yes");
    assertHolds("Two registrars", small.result());
  }

  @Test
  void aRegistrarWhoHasSeenTheOthersHalfCannotDrawAgain() throws IOException {
    publish(0, 1);
    publish(0, 2);
    Files.delete(small.election.resolve("registrars/commitment-1"));
    Files.delete(dir.resolve("secret-1"));
    publish(0, 1);
    assertHolds("commitment has changed", publish(1, 2));
  }

  @Test
  void aRollThatOneRegistrarMadeAloneGetsNoCodesFromTheOther() throws IOException {
    publish(0, 1);
    publish(0, 2);
    publish(0, 1);
    Path roll = small.election.resolve("roll");
    byte[] honest = Files.readAllBytes(roll);
    SetUp setUp = SetUp.open(small.election, Progress.NONE);
    setUp.publishRoll(CredentialSeed.read(dir.resolve("secret-1"), setUp.definition()));
    byte[] oneKeyHers = honest.clone();
    System.arraycopy(Files.readAllBytes(roll), 32, oneKeyHers, 32, 32);
    Files.write(roll, oneKeyHers);
    small.sign();
    assertHolds("not the sum", roll(1, 2, "issue", reversed, SITE, "--out", dir.resolve("codes")));
  }
}
