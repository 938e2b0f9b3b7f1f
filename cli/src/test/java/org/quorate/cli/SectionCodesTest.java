package org.quorate.cli;

import static org.quorate.cli.SmallElection.SITE;
import static org.quorate.cli.SmallElection.assertHolds;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A new code has its member's section and weight. */
@Timeout(240)
class SectionCodesTest extends DeskFixture {
  @Override
  String settings(int registrars, int spares) {
    return """
        section_column = "Region"
        weight_column = "Votes"
        minimum_group = 2
        section = [{ name = "North", members = 2 }, { name = "South", members = 3, weights = { 5 = 3 } }]
        """;
  }

  @Test
  void eachBandHasItsOwnSparesAndNoChangeMovesACodeOutOfIt() throws Exception {
    open(
        1,
        0,
        "id,name,Region,Votes\n1,Al,South,5\n2,Bo,North,1\n3,Cy,South,5\n4,Di,North,1\n5,Ed,South,5\n");
    roll(0, 1, "replace", "1", SITE);
    roll(0, 1, "add", "9", "--column=Region=South", "--column=Votes=5", SITE);
    for (String id : List.of("1", "9")) {
      assertHolds("\"South\" with weight 5", roll(0, 1, "lookup", id));
    }
    refused(
        "revoke it and then add",
        "replace",
        "2",
        "--column=Region=South",
        "--column=Votes=5",
        SITE);
    refused("revoke it and then add", "correct", "2", "--column=Region=South", "--column=Votes=5");
    refused("\"8\"", "add", "8", SITE);
    roll(0, 1, "revoke", "3");
    roll(0, 1, "add", "3", "--column=Region=North", "--column=Votes=1", SITE);
    assertHolds("\"North\" with weight 1", roll(0, 1, "lookup", "3"));
    roll(0, 1, "replace", "2", SITE);
    refused("no spare codes left for \"2\" in the section \"North\"", "replace", "2", SITE);
  }
}
