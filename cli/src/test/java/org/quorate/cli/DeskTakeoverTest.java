package org.quorate.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.quorate.cli.SmallElection.SITE;
import static org.quorate.cli.SmallElection.assertHolds;

import java.nio.file.Files;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.quorate.base.testing.Eventually;
import org.quorate.desk.StaffStore;
import org.quorate.lab.fixture.Cli;

/**
 * The desk's machine is lost, and another has only a copy of the register from before any change.
 */
@Timeout(240)
class DeskTakeoverTest extends ServedDeskFixture {
  @Test
  void itHasEveryCorrectionLateMemberRequestAndClerk() throws Exception {
    openWithStaff("");
    byte[] issued = Files.readAllBytes(secret(1));
    addStaff("dave");
    start();
    DeskVisitor carl = as("carl");
    carl.get("/member?id=02");
    carl.post("/correct", "name", "Bo Birch");
    roll(0, 1, "correct", "01", "--email=ada@example.net");
    roll(0, 1, "add", "N1", "--name=Nia", SITE);
    small.stop("a1", "a2");
    assertHolds(
        "on this machine alone", Cli.run(1, "desk", "remove", "dave", "--secret", secret(1)));
    small.start("a1", "a2");
    Eventually.holds(
        "the removal is stored",
        () ->
            !Cli.notesOf(() -> Cli.run(0, "desk", "staff", "--secret", secret(1)))
                .contains("not compared"));
    kill();

    Files.write(secret(1), issued);
    Files.delete(StaffStore.beside(secret(1)));
    start();

    assertEquals(403, as("dave").status);
    DeskVisitor olive = as("olive");
    assertHolds("Nia", olive.get("/member?id=N1"));
    assertHolds("Bo Birch", olive.get("/approvals"));
    olive.post("/approve");
    assertHolds("Bo Birch", roll(0, 1, "lookup", "02"));
    await(olive, "/member?id=01", "Has not voted");
    assertHolds("has been sent", olive.post("/new-code"));
    small.vote(0, mailedCode("ada@example.net"));
  }
}
