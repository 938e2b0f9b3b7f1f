package org.quorate.registrar;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.election.Progress;
import org.quorate.election.SetUp;
import org.quorate.lab.fixture.LocalElection;
import org.quorate.lab.fixture.memory.Federation;
import org.quorate.memberlist.Banding;
import org.quorate.memberlist.MemberList;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.ListColumns;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.definition.Term;
import org.quorate.protocol.roll.Credential;
import org.quorate.registrar.issue.Registrar;

/** Making the roll of an election with sections and weights. */
class SectionRollTest {
  @TempDir Path dir;
  private final List<String> rows = new ArrayList<>();

  private LocalElection define(int registrars) throws IOException {
    LocalElection parties =
        LocalElection.offline(2, 4)
            .questions(4)
            .sections(Federation.REGIONS)
            .create(dir.resolve("parties"));
    Definition definition =
        parties
            .folder()
            .definition()
            .with(Term.REGISTRARS, registrars)
            .with(Term.LIST_COLUMNS, new ListColumns("Region", "Votes"));
    SetUp.define(dir.resolve("election"), definition, Progress.NONE);
    for (var band : Federation.REGIONS.bands()) {
      for (int i = 0; i < band.members(); i++) {
        rows.add(
            "%d,%s,%d"
                .formatted(
                    100 + rows.size(), Federation.REGIONS.name(band.section()), band.weight()));
      }
    }
    return parties;
  }

  /** With the list in an order of its own. */
  private Registrar registrar(int number, int order) throws IOException {
    List<String> lines = new ArrayList<>(rows);
    Collections.shuffle(lines, new Random(10L * order + number));
    lines.addFirst("member_id,Region,Votes");
    MemberList list = MemberList.of(Files.write(dir.resolve("members.csv"), lines));
    return new Registrar(
        list, dir.resolve("election"), dir.resolve("secret" + number), Progress.NONE);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void eachCodeIsOfItsMembersBandThoughTheListIsSortedAnew(int registrars) throws IOException {
    LocalElection parties = define(registrars);
    for (int number : registrars == 1 ? List.of(0) : List.of(1, 2, 1)) {
      registrar(number, 1).publishRoll(number);
    }
    SetUp setUp = SetUp.open(dir.resolve("election"), Progress.NONE);
    for (int j = 1; j <= 2; j++) {
      setUp.publishPart(parties.authorityKeys(j));
    }
    for (int j = 1; j <= 2; j++) {
      setUp.sign(parties.authorityKeys(j));
    }
    Manifest manifest = setUp.assemble();
    Banding banding = Banding.of(manifest.definition());
    Map<String, Integer> indexes = new HashMap<>();
    for (int number : registrars == 1 ? List.of(0) : List.of(1, 2)) {
      Path codes = dir.resolve("codes" + number + ".csv");
      registrar(number, 2).issueCodes(URI.create("https://vote.example.org/"), codes);
      MemberList.of(codes)
          .forEach(
              "",
              Progress.NONE,
              row -> {
                int index = Credential.parse(manifest, row.cell(3)).member();
                assertEquals(
                    banding.bandAt(Integer.parseInt(row.id()) - 100), banding.bandAt(index));
                assertEquals(index, indexes.computeIfAbsent(row.id(), _ -> index));
              });
    }
    assertEquals(rows.size(), indexes.values().stream().distinct().count());
  }

  /** B1600. `roll add`, `correct` and `convert` take a list's weights in this way. */
  @ParameterizedTest
  @ValueSource(strings = {"7,1,200", "7,1,200,"})
  void aLaterListGivesNobodyAPartOfHerWeight(String row) throws IOException {
    Path file = Files.write(dir.resolve("late.csv"), List.of("member_id,Votes,Notes", row));
    var columns = new Details.Columns(List.of("Votes"), List.of(1), new ListColumns("", "Votes"));
    OpenRoll.assertRefused(
        "line 2: \"7\" has 1,200",
        () -> MemberList.of(file).later().forEach("", Progress.NONE, columns::apply));
  }

  @Test
  void twoRegistrarsMustAgreeOnWhoIsWhere() throws IOException {
    define(2);
    registrar(1, 1).publishRoll(1);
    rows.set(0, "100,Abroad,1");
    rows.set(13, "113,North,1");
    String message =
        assertThrows(IllegalArgumentException.class, () -> registrar(2, 1).publishRoll(2))
            .getMessage();
    assertTrue(message.contains("sections or weights"), message);
  }
}
