package org.quorate.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.quorate.cli.SmallElection.SITE;
import static org.quorate.cli.SmallElection.codesIn;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.quorate.base.testing.Eventually;
import org.quorate.boardclient.reading.CredentialStates;
import org.quorate.lab.fixture.Cli;

/** B1703: the authorities have the head of a lost log, and have not read its last entries. */
@Timeout(240)
class LostHeadTest extends RestoreFixture {
  private int members = 5;

  @Override
  String settings(int registrars, int spares) {
    return super.settings(registrars, spares) + "\nmembers = " + members;
  }

  @Test
  void aRestoreGoesOnThoughANodeHasOnlyTheHeadOfALostAmendment() throws Exception {
    open(1, 10, "");
    mirror("copy", 1);
    String hers = codesIn(roll(0, 1, "replace", "01", SITE)).getFirst();
    awaitCounted(2);
    lose(secret(1));
    loseDisksAfterTheHead();

    restoreAll(2, from("copy"));

    small.vote(5, firstCode(0));
    small.vote(0, hers);
  }

  @Test
  void anExtensionBetweenTwoAmendmentsIsPutBack() throws Exception {
    open(1, 10, "");
    mirror("copy", 1);
    roll(0, 1, "revoke", "01");
    String later = SmallElection.inMinutes(180);
    for (String authority : List.of("a3", "a2")) {
      small.command(0, "election", "extend", small.keys(authority), "--yes", "--closes=" + later);
    }
    awaitCounted(3);
    roll(0, 1, "revoke", "02");
    awaitCounted(4);
    loseDisksAfterTheHead();

    restoreAll(4, from("copy"));

    small.awaitStatus(later.substring(later.indexOf(' ')));
    small.vote(5, firstCode(1));
    small.vote(0, firstCode(2));
  }

  @Test
  void aListThatTheLossInterruptsIsFinished() throws Exception {
    members = 800;
    List<String> ids = IntStream.range(0, members).mapToObj(i -> "M" + i).toList();
    String list = "member_id\n" + String.join("\n", ids) + "\n";
    open(1, members, list);
    mirror("copy", 1);
    Path out = dir.resolve("new.csv");
    Object[] replace = {"replace", "--list", file(list), "--out", out, SITE};
    Object[] whole = with(replace, "roll");
    var interrupted =
        CompletableFuture.supplyAsync(
            () ->
                Cli.attempt(
                    with(
                        new Object[] {
                          "--wait=5", "--election", small.election, "--secret", secret(1)
                        },
                        whole)));
    Eventually.holds("the first changes are logged", () -> !small.states().revoked().isEmpty());
    small.stop(REPLICAS);
    interrupted.join();
    loseDisksAfterTheHead();

    for (String replica : REPLICAS) {
      restore(0, replica, from("copy"));
    }
    startRestored();
    if (interrupted.join().status() != 0) {
      roll(0, 1, replace);
    }

    List<String> codes = codesIn(Files.readString(out));
    assertEquals(members, Set.copyOf(codes).size());
    CredentialStates states = small.states();
    assertEquals(members, states.revoked().cardinality());
    assertEquals(members, states.activated().cardinality());
    small.vote(5, firstCode(0));
    small.vote(0, codes.getFirst());
    small.vote(0, codes.getLast());
  }
}
