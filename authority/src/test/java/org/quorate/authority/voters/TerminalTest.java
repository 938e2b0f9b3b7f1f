package org.quorate.authority.voters;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.quorate.authority.Fixture.eventually;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Reader;
import java.io.StringReader;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.boardclient.addresses.AddressBook;
import org.quorate.boardclient.addresses.BoardSearch;
import org.quorate.boardclient.addresses.Directory;
import org.quorate.boardclient.reading.BoardQuery;
import org.quorate.boardclient.reading.Proven;
import org.quorate.boardclient.reading.PublicRecord;
import org.quorate.net.Endpoint;
import org.quorate.net.ForwardingNetwork;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.protocol.definition.AnswerText;
import org.quorate.protocol.definition.BallotLayout;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.entries.Notice;
import org.quorate.protocol.line.OpenHeaders;
import org.quorate.protocol.line.Ticket;
import org.quorate.protocol.roll.Credential;
import org.quorate.voter.casting.VotingClient;
import org.quorate.voter.terminal.BoardNotice;
import org.quorate.voter.terminal.Dialogue;
import org.quorate.voter.terminal.PinnedManifest;
import org.quorate.voter.terminal.ReceiptCheck;
import org.quorate.voter.terminal.TerminalVote;
import org.quorate.voter.visit.Verdict;

class TerminalTest extends ClientFixture {
  private static final String ANSWERS = AnswerText.format(BallotLayout.plain(3), Parties.answers());

  private Path folder;
  private StringWriter screen;
  private String code;
  private IntFunction<Optional<Proven>> inCopy;
  private CompletableFuture<String> deadline;
  private Callable<String> notice;
  private Optional<Instant> extension;

  @BeforeEach
  void sitDown(@TempDir Path own) {
    folder = own;
    extension = Optional.empty();
    inCopy = _ -> Optional.empty();
    deadline = CompletableFuture.completedFuture("The deadline is far off.");
    notice = () -> deadline.get();
    screen = new StringWriter();
    code = parties.credential(7).code(parties.manifest);
  }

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
  void oneWhoHasVotedIsAskedNothingThoughHerSealersLookUpFails() throws Exception {
    cast(7);
    cluster.conduct = (call, honest) -> call.is("/hints") ? Cluster.dead() : honest.get();
    Verdict verdict = session(client, "").run(code, null, folder).verdict();
    assertInstanceOf(Verdict.AlreadyVoted.class, verdict);
    assertFalse(screen.toString().contains("First?"), screen.toString());
  }

  @Test
  void aSilentBoardIsNotTakenToSayThatSheHasNotVoted() throws Exception {
    cast(7);
    cluster.conduct =
        (call, honest) -> call.is("/hints") || call.is("/members/") ? Cluster.dead() : honest.get();
    Verdict verdict = session(client, "y\nn\ny\nyes\n").run(code, null, folder).verdict();
    assertInstanceOf(Verdict.AlreadyVoted.class, verdict);
    assertTrue(screen.toString().contains("has not yet said whether"), screen.toString());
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
    FakeBoard other = new FakeBoard(parties);
    other.close();
    cluster.conduct = (call, _) -> other.handle(call.request()).now();
    try (PublicRecord record =
        PublicRecord.replicas(parties.manifest.definition(), cluster.from(0))) {
      var forked =
          assertThrows(
              ReceiptCheck.Forked.class, () -> ReceiptCheck.of(receipt, parties.manifest, record));
      assertTrue(forked.evidence().isFork());
    }
  }

  @Test
  void anInterruptedRunIsResumedWithTheSameBallotWhateverTheNewAnswers() throws Exception {
    cluster.conduct =
        (call, honest) -> {
          if (call.is("/ballots")) {
            client.close();
            return Cluster.dead();
          }
          return honest.get();
        };
    assertThrows(CancellationException.class, () -> session(client, "").run(code, ANSWERS, folder));
    assertEquals(0, cluster.board.ballots());

    cluster.conduct = Cluster.HONEST;
    try (VotingClient again = new VotingClient(parties.manifest, cluster.from(0), 1)) {
      Verdict verdict = session(again, "").run(code, "no,no,no", folder).verdict();
      assertInstanceOf(Verdict.Receipt.class, verdict);
    }
    assertEquals(1, cluster.distinctBallots());
  }

  @Test
  void unsignedRefusalsDoNotCostHerTheSavedBallotOrMakeAnother() throws Exception {
    cluster.conduct =
        (call, honest) -> call.is("/ballots") ? Response.text(422, "no").now() : honest.get();
    for (int run = 0; run < 2; run++) {
      Verdict refused = session(client, "").run(code, ANSWERS, folder).verdict();
      assertInstanceOf(Verdict.Invalid.class, refused);
    }
    cluster.conduct = Cluster.HONEST;
    Verdict verdict = session(client, "").run(code, "no,no,no", folder).verdict();
    assertInstanceOf(Verdict.Receipt.class, verdict);
    assertEquals(1, cluster.distinctBallots());
    assertEquals(1, count("ballots_made"));
  }

  @Test
  void nothingIsPostedUnlessItWasSaved() {
    Path saved = folder.resolve(parties.manifest.idHex()).resolve("member-7/ballot");
    cluster.conduct =
        (call, honest) -> {
          if (call.is("/respond")) {
            var _ = saved.resolve("in-the-way").toFile().mkdirs();
          }
          return honest.get();
        };
    assertThrows(IOException.class, () -> session(client, "").run(code, ANSWERS, folder));
    assertEquals(1, count("ballots_made"));
    assertEquals(0, cluster.distinctBallots());
  }

  @Test
  void aReceiptThatCannotBeSavedIsStillTold() throws Exception {
    Files.createDirectories(
        folder.resolve(parties.manifest.idHex()).resolve("member-7/receipt.tlog-proof/in-the-way"));
    TerminalVote.Ending ending = session(client, "").run(code, ANSWERS, folder);
    assertInstanceOf(Verdict.Receipt.class, ending.verdict());
    assertNull(ending.receipt());
    assertTrue(screen.toString().contains("receipt could not be saved"), screen.toString());
  }

  @Test
  void aMemberWhoHasVotedIsAskedNoQuestions() throws Exception {
    cast(7);
    Verdict verdict = session(client, "").run(code, null, folder).verdict();
    assertInstanceOf(Verdict.AlreadyVoted.class, verdict);
  }

  @Test
  void oneNodesProofOfTheCloseDoesNotTellHerThatSheHasNotVoted() throws Exception {
    cast(7);
    cluster.board.close();
    Response closed = Response.bytes(410, cluster.board.proven(2, 5).encode());
    cluster.conduct = (call, honest) -> call.is("/hello/") ? closed.now() : honest.get();
    assertInstanceOf(
        Verdict.AlreadyVoted.class, session(client, "").run(code, null, folder).verdict());
    String unused = parties.credential(8).code(parties.manifest);
    assertEquals(new Verdict.Closed(2), session(client, "").run(unused, null, folder).verdict());
  }

  @Test
  void tooEarlyIsSaidPlainly() {
    cluster.clock.now = Parties.OPENS.minusSeconds(1);
    var early =
        assertThrows(
            IllegalStateException.class, () -> session(client, "").run(code, ANSWERS, folder));
    assertTrue(early.getMessage().startsWith("voting opens on 1 January 2090"), early.getMessage());
  }

  @Test
  void oneSealerThatSaysThatItIsTooEarlyDoesNotStopOneWhoseClockIsSlow() throws Exception {
    AtomicInteger liar = new AtomicInteger();
    Response early = Response.text(OpenHeaders.TOO_EARLY, "not yet");
    cluster.conduct =
        (call, honest) ->
            call.is("/open") && liar.updateAndGet(j -> j == 0 ? call.node() : j) == call.node()
                ? early.now()
                : honest.get();
    Verdict verdict = session(client, "").run(code, ANSWERS, folder).verdict();
    assertInstanceOf(Verdict.Receipt.class, verdict);
    assertFalse(screen.toString().contains("come back then"), screen.toString());
  }

  @Test
  void oneWhoCameInTimeAndWasInterruptedIsServedInTheGracePeriod() throws Exception {
    Path ticket = folder.resolve(parties.manifest.idHex()).resolve("member-7/ticket");
    cluster.clock.now = Parties.CLOSES.minusSeconds(30);
    // She reads until a sealer has greeted her, and then her terminal hangs up.
    Reader hangsUp =
        new StringReader("") {
          @Override
          public int read(char[] into, int at, int most) {
            eventually("her ticket", () -> Files.exists(ticket));
            return -1;
          }
        };
    assertThrows(IOException.class, () -> session(client, hangsUp).run(code, null, folder));
    cluster.clock.now = Parties.CLOSES.plusSeconds(2);
    Verdict verdict = session(client, "").run(code, ANSWERS, folder).verdict();
    assertInstanceOf(Verdict.Receipt.class, verdict);
  }

  @Test
  void oneWhoFirstComesInTheGracePeriodIsAskedNoQuestions() {
    cluster.clock.now = Parties.CLOSES.plusSeconds(2);
    // The board's word on the deadline comes last, so that no timer is raced.
    notice =
        () -> {
          eventually("their word", () -> screen.toString().contains("too late to begin"));
          return "";
        };
    var late =
        assertThrows(
            IllegalStateException.class, () -> session(client, "").run(code, null, folder));
    assertTrue(late.getMessage().contains("too late to begin"), late.getMessage());
    assertFalse(screen.toString().contains("First?"), screen::toString);
  }

  @Test
  void aProvenExtensionOutweighsAuthoritiesThatHaveNotHeardOfIt() {
    cluster.clock.now = Parties.CLOSES.plusSeconds(2);
    extension = Optional.of(Parties.CLOSES.plusSeconds(3600));
    notice =
        () -> {
          eventually("their word", () -> screen.toString().contains("too late to begin"));
          return "";
        };
    assertThrows(IOException.class, () -> session(client, "").run(code, null, folder));
    assertTrue(screen.toString().contains("First?"), screen::toString);
  }

  @Test
  void oneWhomAnOutageKeptFromHerTicketIsAskedHerQuestions() throws Exception {
    cluster.atOnce(
        () -> {
          cluster.clock.now = Parties.CLOSES.plusSeconds(1);
          cluster.pass(Duration.ofSeconds(5));
        });
    Path ticket = folder.resolve(parties.manifest.idHex()).resolve("member-7/ticket");
    notice =
        () -> {
          eventually("her ticket", () -> Files.exists(ticket));
          return "";
        };
    assertThrows(IOException.class, () -> session(client, "").run(code, null, folder));
    assertTrue(screen.toString().contains("First?"), screen::toString);
    assertFalse(screen.toString().contains("too late"), screen::toString);
    Verdict verdict = session(client, "").run(code, ANSWERS, folder).verdict();
    assertInstanceOf(Verdict.Receipt.class, verdict);
  }

  @Test
  void aReceiptWhoseBallotAClosedBoardLacksIsCalledLost() throws Exception {
    Path receipt = session(client, "").run(code, ANSWERS, folder).receipt();
    FakeBoard restored = new FakeBoard(parties);
    restored.close();
    cluster.conduct = (call, _) -> restored.handle(call.request()).now();
    TerminalVote.Ending again = session(client, "").run(code, null, folder);
    assertInstanceOf(Verdict.Closed.class, again.verdict());
    assertEquals(receipt, again.receipt());
    assertTrue(screen.toString().contains("has lost that ballot"), screen::toString);
  }

  @Test
  void aDamagedTicketIsReplaced() throws Exception {
    Path own = Files.createDirectories(folder.resolve(parties.manifest.idHex() + "/member-7"));
    byte[] forged = new byte[1 + Ticket.BYTES];
    forged[0] = 1;
    forged[1] = 1;
    for (byte[] damaged : List.of(new byte[0], forged)) {
      Files.write(own.resolve("ticket"), damaged);
      Files.deleteIfExists(own.resolve("ballot"));
      assertNotNull(session(client, "").run(code, ANSWERS, folder).receipt());
    }
  }

  @Test
  void aDamagedBallotIsNamedAndAUsedCodeIsNotCalledUnused() throws Exception {
    Path own = Files.createDirectories(folder.resolve(parties.manifest.idHex() + "/member-7"));
    byte[] damaged = prepare(7);
    damaged[100] ^= 1;
    Files.write(own.resolve("ballot"), damaged);
    var refusal =
        assertThrows(
            IllegalStateException.class, () -> session(client, "").run(code, null, folder));
    assertTrue(refusal.getMessage().startsWith(own.resolve("ballot") + " is damaged"));

    cast(7);
    Files.write(own.resolve("ballot"), new byte[0]);
    assertInstanceOf(
        Verdict.AlreadyVoted.class, session(client, "").run(code, null, folder).verdict());
  }

  @Test
  void aSiteWhoseCopyHangsDoesNotHoldUpHerVote() throws Exception {
    CompletableFuture<Optional<Proven>> hung = new CompletableFuture<>();
    inCopy = _ -> hung.join();
    try {
      // Elsewhere, since no interrupt ends a join.
      var vote = new FutureTask<>(() -> session(client, "").run(code, ANSWERS, folder));
      Thread.startVirtualThread(vote);
      assertNotNull(vote.get().receipt());
    } finally {
      hung.complete(Optional.empty());
    }
  }

  @Test
  void herHelloDoesNotWaitForTheBoardsWordOnTheDeadline() throws Exception {
    deadline = new CompletableFuture<>();
    cluster.conduct =
        (call, honest) -> {
          if (call.is("/hello/")) {
            deadline.complete("The deadline is near.");
          }
          return honest.get();
        };
    assertNotNull(session(client, "").run(code, ANSWERS, folder).receipt());
    assertTrue(screen.toString().contains("The deadline is near."), screen::toString);
  }

  @Test
  void theBoardIsAskedOnlyOnceSheHasGivenHerCode() {
    AtomicInteger asked = new AtomicInteger();
    CompletableFuture<Void> first = new CompletableFuture<>();
    notice =
        () -> {
          asked.incrementAndGet();
          first.complete(null);
          return "";
        };
    Reader leaves =
        new StringReader("") {
          @Override
          public int read(char[] into, int from, int length) {
            first.completeOnTimeout(null, 500, TimeUnit.MILLISECONDS).join();
            return -1;
          }
        };
    assertThrows(IOException.class, () -> session(client, leaves).run(null, null, folder));
    assertEquals(0, asked.get());
  }

  @Test
  void theCopyIsAskedAgainWhileSheWaits() throws Exception {
    cast(7);
    cluster.board.close();
    cluster.conduct = (_, _) -> Cluster.dead();
    AtomicInteger asked = new AtomicInteger();
    inCopy =
        _ ->
            asked.incrementAndGet() == 1
                ? Optional.empty()
                : Optional.of(cluster.board.proven(1, 5));
    TerminalVote vote = session(client, "");
    assertInstanceOf(
        Verdict.AlreadyVoted.class,
        assertTimeoutPreemptively(
            Duration.ofSeconds(45), () -> vote.run(code, ANSWERS, folder).verdict()));
  }

  @Test
  void aClientThatHasNeverReachedTheBoardEndsWithTheCopysReceipt() throws Exception {
    cast(7);
    cluster.board.close();
    cluster.conduct = (_, _) -> Cluster.dead();
    inCopy = _ -> Optional.of(cluster.board.proven(1, 5));
    try (VotingClient fresh = new VotingClient(parties.manifest, cluster.from(0), 1)) {
      assertInstanceOf(
          Verdict.AlreadyVoted.class, session(fresh, "").run(code, ANSWERS, folder).verdict());
    }
    assertTrue(screen.toString().contains("could not be compared"), screen::toString);
  }

  @Test
  void withTheReplicasOffASlowCopyStillGivesHerReceipt() throws Exception {
    cast(7);
    cluster.board.close();
    Response closed = Response.bytes(410, cluster.board.proven(2, 5).encode());
    cluster.conduct =
        (call, _) ->
            call.is("/hello/")
                ? closed.now()
                : CompletableFuture.failedFuture(new IOException("off"));
    inCopy =
        _ -> {
          eventually("the close", () -> screen.toString().contains("Voting has closed"));
          return Optional.of(cluster.board.proven(1, 5));
        };
    assertInstanceOf(
        Verdict.AlreadyVoted.class, session(client, "").run(code, null, folder).verdict());
  }

  @Test
  void aSavedBallotWhoseIndexIsDamagedStillLeadsToHers() throws Exception {
    Path own = Files.createDirectories(folder.resolve(parties.manifest.idHex() + "/member-7"));
    byte[] damaged = cast(7).ballot().clone();
    damaged[5] ^= 1;
    Files.write(own.resolve("ballot"), damaged);
    cluster.board.close();
    assertInstanceOf(
        Verdict.AlreadyVoted.class, session(client, "").run(code, null, folder).verdict());

    cluster.conduct = (_, _) -> Cluster.dead();
    inCopy = _ -> Optional.of(cluster.board.proven(1, 5));
    assertInstanceOf(
        Verdict.AlreadyVoted.class, session(client, "").run(code, null, folder).verdict());
  }

  @Test
  void aMadeUpCodeWithHerIndexDoesNotCallHerBallotDamaged() throws Exception {
    Path own = Files.createDirectories(folder.resolve(parties.manifest.idHex() + "/member-7"));
    byte[] hers = prepare(7);
    Files.write(own.resolve("ballot"), hers);
    String madeUp = Credential.of(parties.manifest, 7, new byte[16]).code(parties.manifest);

    Verdict verdict = session(client, "").run(madeUp, null, folder).verdict();
    assertArrayEquals(hers, assertInstanceOf(Verdict.AlreadyVoted.class, verdict).ballot());
    assertFalse(screen.toString().contains("damaged"), screen.toString());
    assertInstanceOf(Verdict.Receipt.class, session(client, "").run(code, null, folder).verdict());
  }

  @Test
  void aSavedBallotReachesABoardThatHasMoved() throws Exception {
    Path own = Files.createDirectories(folder.resolve(parties.manifest.idHex() + "/member-7"));
    Files.write(own.resolve("ballot"), prepare(7));
    moveTheBoard();
    assertInstanceOf(Verdict.Receipt.class, session(client, "").run(code, null, folder).verdict());
  }

  /** A new connection and its answer take three round trips, and any less patience is in vain. */
  @Test
  void aBoardThatHasMovedIsFoundOverALongLink() {
    moveTheBoard();
    Network link =
        new ForwardingNetwork(cluster.from(0)) {
          @Override
          public CompletableFuture<Response> send(Endpoint to, Request request, Duration limit) {
            return limit.toMillis() < 3 * 2_500 ? Cluster.dead() : super.send(to, request, limit);
          }
        };
    Directory posting = Directory.of(link, parties.manifest);
    BoardSearch.askAuthorities(posting, parties.manifest.definition()).join();
    eventually("her notices", () -> posting.book().hasNotices());
    assertTrue(Directory.of(link, parties.manifest).askAuthorities().join());
  }

  @Test
  void aCommandFindsABoardThatHasMovedThoughItsOldAddressesAreSilent() throws Exception {
    moveTheBoard(Cluster::silent);
    Directory asking = Directory.of(cluster.from(0), parties.manifest);
    assertEquals(
        1, new BoardQuery(parties.manifest, asking).highestHead(Duration.ofSeconds(60)).size());

    moveTheBoard();
    Directory reading = Directory.of(cluster.from(0), parties.manifest);
    reading.askBoard();
    eventually("their notices", () -> reading.book().hasNotices());
  }

  @Test
  void withTheBoardSilentTheDeadlineIsNotGivenAsCertain() throws Exception {
    cluster.conduct = (_, _) -> Cluster.dead();
    String said = BoardNotice.deadline(parties.manifest, cluster.from(0)).sentence();
    assertTrue(said.contains("unless it was extended"), said);
  }

  @Test
  void aCopyThatIsOlderThanHerReceiptStillShowsHerBallot() throws Exception {
    FakeBoard copy = new FakeBoard(parties);
    byte[] hers = cast(7).ballot();
    var _ = copy.handle(Request.post("/ballots", hers));
    byte[] later = cast(8).proof();
    byte[] fetched = cluster.board.proven(1, 5).proof();
    cluster.conduct = (call, _) -> copy.handle(call.request()).now();
    try (PublicRecord record =
        PublicRecord.replicas(parties.manifest.definition(), cluster.from(0))) {
      assertEquals(
          new ReceiptCheck(1, 7, 2, false), ReceiptCheck.ofCopy(fetched, parties.manifest, record));
      var tooOld =
          assertThrows(
              IllegalArgumentException.class,
              () -> ReceiptCheck.ofCopy(later, parties.manifest, record));
      assertTrue(tooOld.getMessage().contains("older than"), tooOld.getMessage());
    }
  }

  @Test
  void anOlderCopyOfAnotherHistoryDoesNotVouchForHerReceipt() throws Exception {
    FakeBoard copy = new FakeBoard(parties);
    byte[] hers = cast(7).ballot();
    cast(8);
    byte[] another = cast(9).ballot();
    cast(6);
    for (byte[] ballot : List.of(hers, another)) {
      var _ = copy.handle(Request.post("/ballots", ballot));
    }
    byte[] receipt = cluster.board.proven(1, 5).proof();
    cluster.conduct = (call, _) -> copy.handle(call.request()).now();
    try (PublicRecord record =
        PublicRecord.replicas(parties.manifest.definition(), cluster.from(0))) {
      copy.close();
      var refused =
          assertThrows(
              IllegalStateException.class,
              () -> ReceiptCheck.ofCopy(receipt, parties.manifest, record));
      assertTrue(refused.getMessage().contains("two histories"), refused.getMessage());
    }
  }

  @Test
  void aBoardThatHasMovedIsNotCalledSilentToOneWhoHoldsAReceipt() throws Exception {
    var _ = session(client, "").run(code, ANSWERS, folder);
    moveTheBoard(Cluster::silent);
    assertInstanceOf(Verdict.Receipt.class, session(client, "").run(code, null, folder).verdict());
    assertFalse(screen.toString().contains("does not answer"), screen.toString());
  }

  @Test
  void withTheNodesOffSheIsShownAReceiptThatSheHadOnlyFetched() throws Exception {
    cast(7);
    fetchHerReceipt();
    cluster.conduct = (_, _) -> Cluster.dead();
    Verdict verdict = session(client, "").run(code, ANSWERS, folder).verdict();
    assertEquals(1, assertInstanceOf(Verdict.AlreadyVoted.class, verdict).position());
  }

  /** With answers, since she is asked for them if the first reply is late. */
  private void fetchHerReceipt() throws Exception {
    Path receipt = session(client, "").run(code, ANSWERS, folder).receipt();
    assertTrue(Files.exists(receipt.resolveSibling("other-ballot")));
    assertFalse(Files.exists(receipt.resolveSibling("ballot")));
  }

  private void moveTheBoard() {
    moveTheBoard(Cluster::dead);
  }

  private void moveTheBoard(Supplier<CompletableFuture<Response>> atOldAddresses) {
    AddressBook book = new AddressBook(parties.manifest.definition());
    for (int r : Parties.ALL) {
      List<Notice.Change> move = List.of(new Notice.Move("r" + r + ":1", "r" + r + ":9"));
      var key = parties.election.replicaKeys(r).signing();
      book = book.with(Notice.sign(parties.manifest, new Notice.Party(false, r), move, key));
    }
    Response notices = Response.ok(book.encode());
    // These servers follow no notices, so their probes of the board would fail.
    cluster.serversReachBoard = false;
    cluster.conduct =
        (call, honest) -> {
          if (call.toAuthority()) {
            return call.is(Directory.PATH)
                ? notices.now()
                : honest.get().thenApply(reply -> reply.withHeader("notices", "some"));
          }
          return call.to().address().endsWith(":9") ? honest.get() : atOldAddresses.get();
        };
  }

  @Test
  void withTheNodesOffSheIsShownHerSavedReceipt() throws Exception {
    TerminalVote.Ending first = session(client, "").run(code, ANSWERS, folder);
    cluster.conduct = (_, _) -> Cluster.dead();
    TerminalVote.Ending again = session(client, "").run(code, null, folder);
    assertEquals(1, assertInstanceOf(Verdict.Receipt.class, again.verdict()).position());
    assertEquals(first.receipt(), again.receipt());
    assertTrue(screen.toString().contains("The board does not answer"), screen.toString());
  }

  @Test
  void anUnsignedRefusalDoesNotOutweighHerSavedReceipt() throws Exception {
    var _ = session(client, "").run(code, ANSWERS, folder);
    cluster.conduct =
        (call, honest) -> call.is("/ballots") ? Response.text(422, "no").now() : honest.get();
    assertInstanceOf(Verdict.Receipt.class, session(client, "").run(code, null, folder).verdict());
    assertTrue(screen.toString().contains("refuse the ballot"), screen.toString());
  }

  @Test
  void aBoardThatIsNotRunningDoesNotOutweighHerReceiptOrTheCopy(@TempDir Path elsewhere)
      throws Exception {
    var _ = session(client, "").run(code, ANSWERS, folder);
    cluster.conduct = (_, _) -> Cluster.dead();
    notice =
        () -> {
          throw new BoardNotice.NotRunning();
        };
    assertInstanceOf(Verdict.Receipt.class, session(client, "").run(code, null, folder).verdict());
    assertThrows(
        BoardNotice.NotRunning.class, () -> session(client, "").run(code, null, elsewhere));
    answerFromTheCopyLast();
    assertInstanceOf(
        Verdict.AlreadyVoted.class, session(client, "").run(code, null, elsewhere).verdict());
  }

  @Test
  void anUnsignedRefusalDoesNotOutweighASlowerCopy() throws Exception {
    Path own = Files.createDirectories(folder.resolve(parties.manifest.idHex() + "/member-7"));
    Files.write(own.resolve("ballot"), cast(7).ballot());
    cluster.conduct =
        (call, honest) -> call.is("/ballots") ? Response.text(422, "no").now() : honest.get();
    answerFromTheCopyLast();
    assertInstanceOf(Verdict.Receipt.class, session(client, "").run(code, null, folder).verdict());
  }

  private void answerFromTheCopyLast() {
    CompletableFuture<Void> told = new CompletableFuture<>();
    screen =
        new StringWriter() {
          @Override
          public void flush() {
            if (toString().contains("site's copy")) {
              told.complete(null);
            }
          }
        };
    inCopy = _ -> told.thenApply(_ -> Optional.of(cluster.board.proven(1, 5))).join();
  }

  @Test
  void anotherElectionsReplicasDoNotOutweighAReceiptThatSheFetched() throws Exception {
    cast(7);
    fetchHerReceipt();
    cluster.conduct =
        (call, _) -> call.is("/members/") ? Response.text(404, "none").now() : Cluster.dead();
    TerminalVote vote = session(client, "");
    assertInstanceOf(
        Verdict.AlreadyVoted.class,
        assertTimeoutPreemptively(
            Duration.ofSeconds(60), () -> vote.run(code, ANSWERS, folder).verdict()));
  }

  @Test
  void inputThatEndsEarlyCastsNothing() {
    assertThrows(IOException.class, () -> session(client, "y\nn\ny\n").run(code, null, folder));
    assertEquals(0, cluster.distinctBallots());
  }

  @Test
  void aManifestWithAnotherIdIsRefused() throws IOException {
    String id = parties.manifest.idHex();
    Files.write(folder.resolve("manifest"), parties.manifest.encode());
    assertEquals(id, PinnedManifest.load(folder.toString(), id).idHex());
    assertThrows(
        IllegalArgumentException.class,
        () -> PinnedManifest.load(folder.toString(), id.substring(0, 16)));
    Files.write(
        folder.resolve("manifest"),
        new Parties(folder.resolve("other"), Definition.VERSION).manifest.encode());
    assertThrows(IllegalArgumentException.class, () -> PinnedManifest.load(folder.toString(), id));
  }

  private TerminalVote session(VotingClient through, String typed) {
    return session(through, new StringReader(typed));
  }

  private TerminalVote session(VotingClient through, Reader keyboard) {
    var in = new BufferedReader(keyboard);
    return new TerminalVote(
        parties.manifest,
        through,
        inCopy,
        () -> new BoardNotice.Deadline(notice.call(), extension),
        _ -> false,
        new Dialogue(in, new PrintWriter(screen), null),
        parties.manifest.definition().wordings().getFirst());
  }

  private ReceiptCheck check(byte[] receipt) throws Exception {
    try (PublicRecord record =
        PublicRecord.replicas(parties.manifest.definition(), cluster.from(0))) {
      return ReceiptCheck.of(receipt, parties.manifest, record);
    }
  }
}
