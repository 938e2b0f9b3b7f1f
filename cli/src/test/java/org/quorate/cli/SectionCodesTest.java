package org.quorate.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.quorate.cli.SmallElection.SITE;
import static org.quorate.cli.SmallElection.assertHolds;
import static org.quorate.cli.SmallElection.codesIn;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A new code has its member's section and weight, and one amendment moves her to others. */
@Timeout(240)
class SectionCodesTest extends DeskFixture {
  static final String SECTIONS =
      """
      section_column = "Region"
      weight_column = "Votes"
      minimum_group = 2
      section = [{ name = "North", members = 2 }, { name = "South", members = 3, weights = { 5 = 3 } }]
      """;
  static final String MEMBERS =
      """
      id,name,email,Street,Town,Region,Votes
      1,Al,al@example.org,1 Pear Lane,Hove,South,5
      2,Bo,bo@example.org,2 Plum Road,York,North,1
      3,Cy,cy@example.org,3 Pear Lane,Hove,South,5
      4,Di,di@example.org,4 Plum Road,York,North,1
      5,Ed,ed@example.org,5 Pear Lane,Hove,South,5
      """;
  private static final Object[] SOUTH = {"--column=Region=South", "--column=Votes=5", SITE};
  private static final Object[] NORTH = {"--column=Region=North", "--column=Votes=1", SITE};

  @Override
  String settings(int registrars, int spares) {
    return "registrars = " + registrars + "\n" + SECTIONS;
  }

  @Test
  void eachBandHasItsOwnSparesAndNobodyIsMovedUnasked() throws Exception {
    open(1, 0, MEMBERS);
    roll(0, 1, "replace", "1", SITE);
    roll(0, 1, with(SOUTH, "add", "9"));
    for (String id : List.of("1", "9")) {
      assertHolds("\"South\" with weight 5", roll(0, 1, "lookup", id));
    }
    refused("--move", with(SOUTH, "replace", "2"));
    refused("--move", "correct", "2", "--column=Region=South", "--column=Votes=5");
    refused("\"8\"", "add", "8", SITE);

    roll(0, 1, "revoke", "3");
    roll(0, 1, with(NORTH, "add", "3"));
    assertHolds("\"North\" with weight 1", roll(0, 1, "lookup", "3"));
    roll(0, 1, "replace", "2", SITE);
    refused("no spare codes left for \"2\" in the section \"North\"", "replace", "2", SITE);
  }

  @Test
  void aMoveIsOneAmendmentAndARefusedOneLeavesHerHerCode() throws Exception {
    open(1, 0, MEMBERS);
    String als = codesIn(roll(0, 1, with(NORTH, "replace", "1", "--move"))).getFirst();
    assertHolds("Pear Lane\", in the section \"North\" with weight 1", roll(0, 1, "lookup", "1"));

    // The South may lose one member. The North has two spares, of which Al has one.
    roll(1, 1, with(NORTH, "replace", "3", "--move"));
    roll(0, 1, "replace", "2", SITE);
    refused("no spare codes left for \"5\"", with(NORTH, "replace", "5", "--move"));
    refused("gives to nobody", "replace", "5", "--move", "--column=Votes=7", SITE);
    roll(0, 1, "correct", "3", "--name=Cyd");
    assertHolds("\"South\" with weight 5", roll(0, 1, "lookup", "3"));

    assertEquals(2, small.states().revoked().cardinality());
    small.vote(5, firstCode(0));
    for (String code : List.of(als, firstCode(2), firstCode(4), firstCode(3))) {
      small.vote(0, code);
    }
    roll(1, 1, with(SOUTH, "replace", "4", "--move"));
    assertEquals(2, small.states().activated().cardinality());
  }

  @Test
  void theSecondRegistrarSignsOnlyAMoveThatSheAsksForToo() throws Exception {
    open(2, 0, MEMBERS);
    String request = "--request=" + dir.resolve("request");
    Object[] move = with(SOUTH, "replace", "2", "--move", request);
    roll(3, 1, move);
    assertHolds("another section or weight", roll(1, 2, "replace", "2", request, SITE));
    for (int registrar : List.of(2, 1)) {
      roll(0, registrar, move);
      assertHolds("\"South\" with weight 5", roll(0, registrar, "lookup", "2"));
    }
  }
}
