package org.quorate.client.terminal;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringReader;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CancellationException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.client.casting.ClientFixture;
import org.quorate.client.casting.FakeCluster;
import org.quorate.client.casting.TestElection;
import org.quorate.client.casting.VotingClient;
import org.quorate.client.member.Verdict;
import org.quorate.client.reading.PublicRecord;
import org.quorate.net.Response;
import org.quorate.protocol.AnswerText;
import org.quorate.protocol.BallotLayout;
import org.quorate.protocol.Majority;
import org.quorate.protocol.QuestionRule;
import org.quorate.protocol.Wording;

class TerminalTest extends ClientFixture {
  @TempDir Path folder;
  private final StringWriter screen = new StringWriter();
  private final String code = election.credentials.get(7).code(election.manifest);

  @Test
  void asksReviewsAndSavesAReceiptThatChecks() throws Exception {
    String typed = code + "\ny\nmaybe\nn\ny\nno\n" + "n\nn\ny\nyes\n";
    TerminalVote.Ending ending = session(client, typed).run(null, null, folder);
    assertInstanceOf(Verdict.Receipt.class, ending.verdict());
    assertTrue(screen.toString().contains("1. no   First?"));
    assertFalse(screen.toString().contains(code));

    byte[] receipt = Files.readAllBytes(ending.receipt());
    assertEquals(new ReceiptCheck(1, 7, 2, false), check(receipt));
    cast(8);
    assertEquals(new ReceiptCheck(1, 7, 3, false), check(receipt));
    cluster.board.close();
    assertEquals(new ReceiptCheck(1, 7, 4, true), check(receipt));
  }

  @Test
  void aChangedReceiptIsRefused() throws Exception {
    cast(0);
    String text = new String(cast(1).proof(), StandardCharsets.UTF_8);
    for (String changed :
        new String[] {text.replace("index 2", "index 1"), text.replace("index 2", "index 9"), ""}) {
      assertThrows(
          IllegalArgumentException.class, () -> check(changed.getBytes(StandardCharsets.UTF_8)));
    }
  }

  @Test
  void aReceiptFromAnotherHistoryYieldsEvidence() {
    byte[] receipt = cast(0).proof();
    FakeCluster other = new FakeCluster(election);
    other.board.close();
    try (PublicRecord record = PublicRecord.replicas(election.manifest.definition(), other)) {
      var forked =
          assertThrows(
              ReceiptCheck.Forked.class, () -> ReceiptCheck.of(receipt, election.manifest, record));
      assertTrue(forked.evidence().isFork());
    }
  }

  @Test
  void anInterruptedRunIsResumedWithTheSameBallotWhateverTheNewAnswers() throws Exception {
    cluster.conduct =
        (call, honest) -> {
          if (call.is("/ballots")) {
            client.close();
            return FakeCluster.dead();
          }
          return honest.get().now();
        };
    assertThrows(
        CancellationException.class,
        () -> session(client, "").run(code, TestElection.answers(), folder));
    assertEquals(0, cluster.board.ballots());

    cluster.conduct = FakeCluster.HONEST;
    try (VotingClient again = new VotingClient(election.manifest, cluster, 1)) {
      Verdict verdict = session(again, "").run(code, new boolean[3], folder).verdict();
      assertInstanceOf(Verdict.Receipt.class, verdict);
    }
    assertEquals(1, cluster.distinctBallots());
  }

  @Test
  void aMemberWhoHasVotedIsAskedNoQuestions() throws Exception {
    cast(7);
    Verdict verdict = session(client, "").run(code, null, folder).verdict();
    assertInstanceOf(Verdict.AlreadyVoted.class, verdict);
  }

  @Test
  void tooEarlyIsSaidPlainly() {
    cluster.conduct =
        (call, honest) -> (call.is("/open") ? Response.text(425, "early") : honest.get()).now();
    var early =
        assertThrows(
            IllegalStateException.class,
            () -> session(client, "").run(code, TestElection.answers(), folder));
    assertTrue(early.getMessage().startsWith("voting opens on 1 January 2020"), early.getMessage());
  }

  @Test
  void inputThatEndsEarlyCastsNothing() {
    assertThrows(IOException.class, () -> session(client, "y\nn\ny\n").run(code, null, folder));
    assertEquals(0, cluster.distinctBallots());
  }

  @Test
  void aManifestWithAnotherIdIsRefused() throws IOException {
    String id = election.manifest.idHex();
    Files.write(folder.resolve("manifest"), election.manifest.encode());
    assertEquals(id, PinnedManifest.load(folder.toString(), id).idHex());
    assertThrows(
        IllegalArgumentException.class,
        () -> PinnedManifest.load(folder.toString(), id.substring(0, 16)));
    Files.write(folder.resolve("manifest"), new TestElection().manifest.encode());
    assertThrows(IllegalArgumentException.class, () -> PinnedManifest.load(folder.toString(), id));
  }

  @Test
  void answersAreReadInEachForm() {
    for (String form : new String[] {"101", "yNy", "yes,no,yes", "Yes, no  1"}) {
      assertArrayEquals(TestElection.answers(), AnswerText.parse(BallotLayout.plain(3), form));
    }
    for (String wrong : new String[] {"10", "yes,no,perhaps", "yes,,no", "yes,no,yes,", ""}) {
      assertThrows(
          IllegalArgumentException.class, () -> AnswerText.parse(BallotLayout.plain(3), wrong));
    }
  }

  @Test
  void optionsAreAskedAndReviewedByNameInHerLanguage() throws IOException {
    BallotLayout layout =
        new BallotLayout(
            List.of(
                QuestionRule.yesOrNo(true, Majority.MORE_THAN_HALF),
                QuestionRule.among(List.of("Red", "Green", "Blue"), 2, Majority.PLURALITY)));
    Wording french =
        new Wording(
            "fr",
            "Titre",
            List.of("Fusion ?", "Couleurs"),
            List.of(List.of(), List.of("Rouge", "Vert", "Bleu")));
    var in = new BufferedReader(new StringReader("abstain\n\n1+2+3\n3 + 1\nyes\n"));
    boolean[] answers =
        new Dialogue(in, new PrintWriter(screen), null).askAnswers(layout, french, _ -> {});
    assertEquals("abstain,1+3", AnswerText.format(layout, answers));
    assertTrue(screen.toString().contains("2. 1+3  Couleurs\n       1) Rouge\n       3) Bleu\n"));
  }

  private TerminalVote session(VotingClient through, String typed) {
    var in = new BufferedReader(new StringReader(typed));
    return new TerminalVote(
        election.manifest,
        through,
        new Dialogue(in, new PrintWriter(screen), null),
        election.manifest.definition().wordings().getFirst());
  }

  private ReceiptCheck check(byte[] receipt) throws Exception {
    try (PublicRecord record = PublicRecord.replicas(election.manifest.definition(), cluster)) {
      return ReceiptCheck.of(receipt, election.manifest, record);
    }
  }
}
