package org.quorate.setup.electionfile;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.election.ReplicaKeyring;
import org.quorate.protocol.definition.Definition;

class ElectionFileTest {
  private static final String FILE =
      """
      version = 1
      title = "Annual meeting"
      questions = ["Merge?", "Pay \\u001b[8ma dividend?"]
      members = 5000
      time_zone = "Europe/London"
      opens = "2030-03-30 09:00"
      closes = 2030-04-01T18:00:00
      allow_fewer_replicas = true

      [[authority]]
      name = "North"
      card = "a1"
      address = "north.example:443"

      [[authority]]
      name = "South"
      card = "a2"
      servers = ["s1.example:443", "s2.example:443"]
      counter = "s1.example:443"

      [[replica]]
      name = "East"
      card = "r1"
      workers = [{ address = "east.example:443", peer_address = "east.example:7000" }]
      sequencer = "east.example:7001"
      """;

  @TempDir static Path dir;

  @BeforeAll
  static void writeCards() throws IOException {
    SampleCards.writeTo(dir);
  }

  private static Definition read(String text) throws IOException {
    return ElectionFile.read(Files.writeString(dir.resolve("election.toml"), text));
  }

  @ParameterizedTest
  @CsvSource({
    "1,1,10,7",
    "19,10,10,6",
    "1010,101,21,2",
    "16200,1620,324,2",
    "4200000,420000,84000,2"
  })
  void theDefaultsFollowTheMembersAndLanesAllowForTheSpares(
      int members, int turnout, int spares, int perLane) throws IOException {
    Definition definition =
        read(
            FILE.replace("5000", String.valueOf(members))
                .replace("\"Merge?\",", "\"Merge?\",".repeat(17)));
    assertEquals(
        List.of(turnout, spares, perLane, members + spares + 1),
        List.of(
            definition.minimumTurnout(),
            definition.spares(),
            definition.answersPerLane(),
            definition.rollSize()));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "minimum_turnout = 5001",
        "minimum_turnout = -1",
        "spare_codes = 5001",
        "registrars = 3"
      })
  void aTermOfTheRollOutOfRangeIsRefusedByName(String line) {
    String message =
        assertThrows(IllegalArgumentException.class, () -> read(line + "\n" + FILE)).getMessage();
    assertTrue(message.contains(line.substring(0, line.indexOf(' '))), message);
  }

  @Test
  void anAuthorityMayNameItsOwnReplica() throws IOException {
    String north = "name = \"North\"\n";
    String south = "name = \"South\"\n";
    String own = "replica = \"East\"\n";
    assertEquals(0, read(FILE).ownReplica(2));
    Definition definition = read(FILE.replace(south, south + own));
    assertEquals(List.of(0, 1), List.of(definition.ownReplica(1), definition.ownReplica(2)));
    for (String wrong :
        List.of(
            FILE.replace(south, south + own.replace("East", "West")),
            FILE.replace(south, south + own).replace(north, north + own))) {
      String message = assertThrows(IllegalArgumentException.class, () -> read(wrong)).getMessage();
      assertTrue(message.contains("replica"), message);
    }
  }

  @Test
  void aReplicaWithAnAuthoritysNameIsItsOwnUnlessTheFileSaysOtherwise() throws IOException {
    String file = FILE.replace("\"East\"", "\"South\"");
    assertEquals(List.of(0, 1), List.of(read(file).ownReplica(1), read(file).ownReplica(2)));
    assertEquals(0, read(file.replace("\"a2\"", "\"a2\"\nreplica = false")).ownReplica(2));
    Definition claimed = read(file.replace("\"a1\"", "\"a1\"\nreplica = \"South\""));
    assertEquals(List.of(1, 0), List.of(claimed.ownReplica(1), claimed.ownReplica(2)));
  }

  @Test
  void timesAreInTheNamedZoneOnBothSidesOfAClockChange() throws IOException {
    Definition definition = read("\uFEFF" + FILE.replace("\n", "\r\n"));
    assertEquals(Instant.parse("2030-03-30T09:00:00Z"), definition.opens());
    assertEquals(Instant.parse("2030-04-01T17:00:00Z"), definition.closes());
    assertEquals(Duration.ofMinutes(5), definition.grace());
    assertEquals(2, definition.threshold());
    assertNull(definition.officerKey());
    assertEquals(List.of("s1.example:443", "s2.example:443"), definition.authority(2).servers());
  }

  @Test
  void anyLineEndingWillDo() throws IOException {
    assertEquals(5000, read(FILE.replace('\n', '\r')).members());
  }

  @Test
  void anOffsetSettlesAnHourThatOccursTwice() throws IOException {
    Definition definition = read(FILE.replace("2030-04-01T18:00:00", "\"2030-10-27 01:30+01:00\""));
    assertEquals(Instant.parse("2030-10-27T00:30:00Z"), definition.closes());
  }

  @ParameterizedTest
  @CsvSource({
    "America/Vancouver, 2030-12-01 20:00, 2030-12-02T03:00:00Z, 1 Dec 2030 20:00",
    "America/Vancouver, 2030-12-01 20:00-07:00, 2030-12-02T03:00:00Z, 1 Dec 2030 20:00",
    "+05:45, 2030-12-01 20:00, 2030-12-01T14:15:00Z, 1 Dec 2030 20:00",
    "europe/london, 2030/5/1 9:00, 2030-05-01T08:00:00Z, 1 May 2030 09:00",
    "Europe/London, 2030-05-31 24:00, 2030-05-31T23:00:00Z, 31 May 2030 24:00",
    "America/Havana, 2031-03-09 01:00, 2031-03-09T05:00:00Z, 8 Mar 2031 24:00"
  })
  void aTimeFollowsCurrentZoneRulesHoweverItIsTyped(
      String zone, String typed, Instant meant, String shown) throws IOException {
    Definition definition =
        read(FILE.replace("Europe/London", zone).replace("2030-04-01T18:00:00", '"' + typed + '"'));
    assertEquals(meant, definition.closes());
    assertTrue(DefinitionSummary.of(definition, Instant.EPOCH).contains(shown));
  }

  @Test
  void anAddressThatOnlyReplicasUseNeedNotSuitABrowser() throws IOException {
    assertEquals(
        "[2001:db8::1]:6000",
        read(FILE.replace("east.example:7001", "[2001:db8::1]:6000")).replica(1).sequencer());
  }

  @Test
  void aCloseAtMidnightIsPointedOut() throws IOException {
    String summary =
        DefinitionSummary.of(read(FILE.replace("18:00:00", "00:00:00")), Instant.EPOCH);
    assertTrue(
        summary.contains("voting ends at midnight, so the last day to vote is Sunday 31 March"),
        summary);
  }

  @Test
  void anEmptyTextIsCalledEmpty() {
    var refusal =
        assertThrows(IllegalArgumentException.class, () -> read("contact = \" \"\n" + FILE));
    assertTrue(
        String.valueOf(refusal.getMessage()).contains("contact is empty"), refusal::toString);
  }

  @Test
  void aBoardTooLargeToRunIsRefusedBeforeAnyoneSigns() throws IOException {
    String fewer = FILE;
    for (int r = 2; r <= 63; r++) {
      fewer += replica(r);
    }
    assertEquals(63, read(fewer).replicas().size());
    String tooMany = fewer + replica(64);
    String message = assertThrows(IllegalArgumentException.class, () -> read(tooMany)).getMessage();
    assertTrue(message.contains("at most 63 replicas"), message);
  }

  private static String replica(int r) throws IOException {
    ReplicaKeyring.generate().card().write(dir.resolve("r" + r));
    return """
        [[replica]]
        name = "R#"
        card = "r#"
        address = "r#.example:443"
        peer_address = "r#.example:7000"
        """
        .replace("#", Integer.toString(r));
  }

  @Test
  void theSummaryShowsBothZonesAndHidesNothing() throws IOException {
    String summary = DefinitionSummary.of(read(FILE), Instant.EPOCH);
    assertTrue(
        summary.contains("Mon 1 Apr 2030 18:00:00 Europe/London = Mon 1 Apr 2030 17:00:00 UTC"),
        summary);
    assertTrue(summary.contains("Pay <U+001B>[8ma dividend?"), summary);
    assertTrue(summary.contains("Warning: with fewer than 4 replicas"), summary);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          allow_fewer_replicas = true | threshold = 2       | needs 4 replicas, and there are 1
          allow_fewer_replicas        | alow_fewer_replicas | alow_fewer_replicas is not a setting
          version = 1                 | version = 2         | version must be 1
          members = 5000              | members = "5,000"   | members must be a whole number
          members = 5000              | members = 5,000     | line 4
          members = 5000              | members\u00a0= 5000 | no-break space
          version = 1                 | ```toml             | backquotes
          Europe/London               | BST                 | not a known zone
          time_zone =                 | # time_zone =       | time_zone is missing
          2030-03-30 09:00            | 03/04/2030 09:00    | year-month-day
          2030-03-30 09:00            | 2030-02-30 09:00    | is not a date
          2030-03-30 09:00            | 2030-03-31 01:30    | whose clocks skip it
          2030-03-30 09:00            | 2029-10-28 01:30    | occurs twice
          2030-03-30 09:00            | 2030-05-01 09:00    | must open before it closes
          18:00:00                    | 18:00:00Z           | Europe/London is at +01:00 then
          card = "a2"                 | card = "r1"         | authority 2: card must have the role authority
          card = "a2"                 | card = "a1"         | appears twice
          s2.example                  | north.example       | north.example:443 is given twice
          north.example:443           | north.example       | not host:port
          north.example:443           | 0.0.0.0:443         | nobody can connect to 0.0.0.0:443
          north.example:443           | north.example:10080 | browsers block port 10080
          east.example:443            | east.example:6000   | browsers block port 6000
          s2.example                  | s_2.example         | only letters, digits
          s2.example                  | s2..example         | only letters, digits
          north.example:443           | [2001:db8::1]:443   | IPv6
          north.example:443           | 192.0.2.010:443     | no leading zeros
          2030-03-30 09:00            | 2030-03-30 24:30    | is not a date
          card = "a2"                 | card = "cards\\a2"  | write paths with /
          """)
  void aMistakeIsNamed(String right, String wrong, String expected) {
    String message =
        assertThrows(IllegalArgumentException.class, () -> read(FILE.replace(right, wrong)))
            .getMessage();
    assertTrue(message.contains(expected), message);
  }

  @Test
  void aThresholdOfHalfOrLessIsRefusedWithTheReason() throws IOException {
    String more = "[[authority]]\nname = \"%1$s\"\naddress = \"%1$s.example:443\"\n";
    String four =
        FILE.replace("[[replica]]", more.formatted("c") + more.formatted("d") + "[[replica]]");
    Path file = dir.resolve("four.toml");
    Files.writeString(file, "threshold = 3\n" + four);
    assertEquals(3, ElectionFile.sketch(file).threshold());
    Files.writeString(file, "threshold = 2\n" + four);
    String said =
        assertThrows(IllegalArgumentException.class, () -> ElectionFile.sketch(file)).getMessage();
    assertTrue(said.contains("could close the election") && said.contains("at least 3"), said);
  }
}
