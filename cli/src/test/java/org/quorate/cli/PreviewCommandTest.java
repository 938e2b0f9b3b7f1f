package org.quorate.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.quorate.cli.SmallElection.assertHolds;
import static org.quorate.lab.fixture.Cli.run;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PreviewCommandTest {
  @TempDir Path dir;
  private Path file;
  private Path out;
  private Path members;

  @BeforeEach
  void write() throws IOException {
    StringBuilder text =
        new StringBuilder(
            """
            version = 1
            languages = ["en", "cy"]
            title = { en = "Merger", cy = "Uno" }
            description = { en = "Read <b>all</b> of it.", cy = "Darllenwch y cyfan." }
            link = "https://example.org/papers"
            contact = "The officer, 01632 960000"
            members = 5
            allow_fewer_replicas = true
            time_zone = "Europe/London"
            opens = "2099-05-13 9:00"
            closes = "2099-05-14 24:00"
            [[question]]
            text = { en = "Agreed?", cy = "Cytuno?" }
            """);
    for (int n = 1; n <= 4; n++) {
      text.append(
          """
          [[authority]]
          name = "a%1$d"
          card = "not-yet-a%1$d.card"
          address = "a%1$d.example.org:443"
          [[replica]]
          name = "r%1$d"
          address = "r%1$d.example.org:443"
          peer_address = "r%1$d.example.org:7300"
          """
              .formatted(n));
    }
    file = Files.writeString(dir.resolve("election.toml"), text);
    out = dir.resolve("preview");
    members =
        Files.writeString(
            dir.resolve("members.csv"),
            "Member No,Name,Language,Street,Town/City,Postcode\n1,Ada,,Mill Lane,Ely,CB7\n2,Bo,French,,,\n");
  }

  private String read(String name) throws IOException {
    return Files.readString(out.resolve(name));
  }

  @Test
  void anElectionFileAloneGivesThePageTheMailsAndTheLetters() throws IOException {
    run(0, "preview", file, "--out", out);
    for (String name : new String[] {"index.html", "letters.html"}) {
      assertHolds("Your voting code: Merger", read(name));
      assertHolds("Eich cod pleidleisio: Uno", read(name));
      assertHolds("Read &lt;b&gt;all&lt;/b&gt; of it.", read(name));
      assertHolds("Rhagor o wybodaeth: https://example.org/papers", read(name));
      assertHolds("Contact: The officer, 01632 960000", read(name));
      assertHolds("14 May 2099, 24:00", read(name));
      assertFalse(read(name).contains("Votre"));
    }
    assertHolds("There is still time to vote", read("index.html"));
    assertHolds("Darllenwch y cyfan.", read("page.html"));
  }

  @Test
  void aSecondPreviewShowsHerMembersAndKeepsTheTemplateThatSheChanged() throws IOException {
    run(0, "preview", file, "--out", out);
    String mine = read("templates/code.cy.txt").replace("Annwyl", "Helo {{Street}}");
    Path template = Files.writeString(out.resolve("templates/code.cy.txt"), mine);
    run(0, "preview", file, "--out", out, "--members", members, "--template", template);
    assertHolds("Helo Mill Lane Ada", read("index.html"));
    assertHolds("Ada\nMill Lane\nEly\nCB7</address>", read("letters.html"));
    assertHolds("Votre code de vote", read("letters.html"));
    run(0, "preview", file, "--out", out);
    assertEquals(mine, read("templates/code.cy.txt"));
  }

  @Test
  void aMistakeWritesNothing() throws IOException {
    Path template = Files.writeString(dir.resolve("en.txt"), "Subject: a\n\n{{link}} {{nmae}}");
    assertHolds(
        "nmae",
        run(1, "preview", file, "--out", out, "--members", members, "--template", template));
    assertFalse(Files.exists(out));
    assertHolds("exists already", run(1, "preview", file, "--out", dir));
  }
}
