package org.quorate.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.quorate.cli.SmallElection.assertHolds;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The desk's pages in an election with sections and weights. */
@Timeout(240)
class DeskSectionsTest extends ServedDeskFixture {
  @Override
  String settings(int registrars, int spares) {
    return SectionCodesTest.SECTIONS;
  }

  @Test
  void twoPeopleMoveAMemberAndARefusedMoveLeavesHerHerCode() throws Exception {
    openWithStaff(SectionCodesTest.MEMBERS);
    start();
    DeskVisitor carl = as("carl");
    DeskVisitor olive = as("olive");

    carl.get("/member?id=1");
    assertHolds(
        "by itself",
        carl.post("/correct", "cell2", "North", "cell3", "1", "email", "al@example.net"));
    assertHolds("second person", carl.post("/correct", "email", "al@example.org"));
    assertHolds("Another section", olive.get("/approvals"));
    assertHolds("Hove, North, 1", olive.post("/approve"));
    small.vote(5, firstCode(0));
    small.vote(0, mailedCode("al@example.org"));

    carl.get("/member?id=3");
    carl.post("/correct", "cell2", "North", "cell3", "1");
    olive.get("/approvals");
    assertHolds("keeps her code", olive.post("/approve"));
    assertHolds("Hove, South, 5", carl.get("/member?id=3"));
    small.vote(0, firstCode(2));
    assertEquals(List.of(), List.copyOf(mails));
    await(olive, "/overview", "North<td>1<td>1\n");
    assertHolds("South<td>5<td>3\n", olive.page);
  }
}
