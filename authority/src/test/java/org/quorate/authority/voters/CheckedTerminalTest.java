package org.quorate.authority.voters;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringReader;
import java.io.Writer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.protocol.definition.Term;
import org.quorate.voter.terminal.BoardNotice;
import org.quorate.voter.terminal.Dialogue;
import org.quorate.voter.terminal.TerminalVote;
import org.quorate.voter.visit.Verdict;

/** The terminal that is being checked. */
class CheckedTerminalTest extends ClientFixture {
  @BeforeAll
  @Override
  void makeElection(@TempDir Path folder) throws IOException {
    parties =
        new Parties(
            folder, Parties.OPENS, it -> it.term(Term.DEVICE_CHECK, "https://check.example/"));
    parameters = parties.parameters;
  }

  @Test
  void aTestThatDidNotReachHerSealerIsTriedAgain(@TempDir Path folder) throws Exception {
    cluster.conduct =
        (call, honest) ->
            call.is("/test") && hers("/test").size() == 1 ? Cluster.dead() : honest.get();
    assertEquals(List.of("mark", "disclosure", "mark"), vote("test\ntest\n\ncast\n", folder));
  }

  @Test
  void aCastThatDidNotReachHerSealerIsSentAgainUnderTheSameMark(@TempDir Path folder)
      throws Exception {
    cluster.conduct =
        (call, honest) ->
            call.is("/respond") && hers("/respond").size() <= 2 ? Cluster.dead() : honest.get();
    assertEquals(List.of("mark"), vote("cast\ncast\ncast\n", folder));
  }

  /** Gives the kinds of link that she was shown on the way to her receipt. */
  private List<String> vote(String typed, Path folder) throws Exception {
    var keyboard = new BufferedReader(new StringReader(typed));
    TerminalVote vote =
        new TerminalVote(
            parties.manifest,
            client,
            _ -> Optional.empty(),
            () -> new BoardNotice.Deadline("The deadline is far off.", Optional.empty()),
            _ -> false,
            new Dialogue(keyboard, new PrintWriter(Writer.nullWriter()), null),
            parties.manifest.definition().wordings().getFirst());
    List<String> shown = new ArrayList<>();
    vote.checkDevice(
        link -> {
          shown.add(link.replaceAll(".*#|-.*", ""));
          return link;
        });

    String code = parties.credential(7).code(parties.manifest);
    assertInstanceOf(Verdict.Receipt.class, vote.run(code, "yes,no,yes", folder).verdict());
    return shown;
  }
}
