package org.quorate.mail;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.quorate.registrar.OpenRoll.assertHolds;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.election.Progress;
import org.quorate.mail.Mailing.Resend;
import org.quorate.mail.Messages.Kind;
import org.quorate.memberlist.MemberList;
import org.quorate.registrar.CorrectedAddresses;
import org.quorate.registrar.MemberRow;
import org.quorate.registrar.OpenRoll;
import org.quorate.registrar.changes.Amender;

/** Servers that refuse, limit and hang up, and an election that changes during a mailing. */
@Timeout(120)
class RelayTroubleTest extends MailFixture {
  private ScriptedRelay relay;
  private MailServer.Login login;
  private Duration patience = Duration.ofMinutes(1);

  @BeforeEach
  void start() throws IOException {
    relay = new ScriptedRelay();
  }

  @AfterEach
  void stop() throws IOException {
    relay.close();
  }

  private String send() throws IOException {
    MailServer server = new MailServer(relay.address(), "vote@example.org", null, login);
    return run(new Mailing(merge(Kind.CODE), server, settings(1e6, 1, Resend.NONE, patience)));
  }

  private void assertAllArriveOnce() throws IOException {
    assertHolds("0 failed", send());
    assertEquals(MEMBERS, relay.taken.size());
    assertEquals(MEMBERS, Set.copyOf(relay.taken).size());
    assertFalse(Files.exists(dir.resolve("failed.csv")));
  }

  @ParameterizedTest
  @ValueSource(strings = {"554 5.7.1 Relay access denied", "550 5.1.1 rejected", "550 no"})
  void aRelayThatRefusesEverythingStopsTheRunAndGetsTheBlame(String answer) throws IOException {
    relay.onRecipient = _ -> answer;
    String report = send();
    assertHolds("20 messages in a row failed", report);
    assertTrue(relay.recipients.get() <= 22, report);
    for (String each : List.of(report, send(), send())) {
      assertHolds("The server is taking no mail", each);
      assertFalse(each.contains("correct it"), each);
    }
    relay.onRecipient = _ -> "250 ok";
    assertAllArriveOnce();
  }

  /** B2071. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "RCPT 450 4.1.8 Domain not found",
        "RCPT 450 4.1.7 unverified address",
        "RCPT 452 4.2.2 <VOTE@example.org>: over quota",
        "RCPT 553 5.1.8 bad outbound sender",
        "RCPT 550 5.1.90 you have reached your daily limit",
        "DOT 452 4.2.2 mailbox full",
        "DOT 554 5.2.2 mailbox full"
      })
  void aFaultOfTheSendersIsHeldAgainstNoMember(String fault) throws IOException {
    patience = Duration.ofMillis(50);
    // So few fail that no run of failures points to the server.
    UnaryOperator<String> answer =
        to -> to.matches("m2[89]@.*") ? fault.substring(fault.indexOf(' ') + 1) : "250 ok";
    if (fault.startsWith("RCPT")) {
      relay.onRecipient = answer;
    } else {
      relay.onDot = answer;
    }
    String report = send();
    assertFalse(report.contains("Where an address is wrong"), report);
    assertHolds("--from", report);
    relay.onRecipient = _ -> "250 ok";
    relay.onDot = _ -> "250 ok";
    assertAllArriveOnce();
  }

  @Test
  void aFailureIsNoLongerCountedOnceItsMemberIsReached() throws IOException {
    relay.onRecipient = to -> to.startsWith("m3@") ? "550 5.1.1 no such user" : "250 ok";
    send();
    rows.set(3, row(3, "Member 3", "m3@example.com", ""));
    send();
    SentLog.Counts counts = SentLog.countsIn(dir.resolve("sent"));
    assertEquals(1, counts.failedExcept(_ -> false));
    assertEquals(0, counts.failedExcept(_ -> true));
    rows.set(3, row(3, "Member 3", "right@example.org", ""));
    assertAllArriveOnce();
    assertEquals(
        new SentLog.Counts(MEMBERS, 0, 0, List.of()), SentLog.countsIn(dir.resolve("sent")));
  }

  @Test
  void badAddressesInARowDoNotKeepLaterRunsFromTheRest() throws IOException {
    relay.onRecipient = to -> to.matches("m2[5-9]@.*") ? "250 ok" : "550 5.1.1 no such user";
    send();
    String report = send();
    assertHolds("5 sent, 0 sent before, 25 failed", report);
    assertHolds("correct it with `quorate roll correct", report);
  }

  @ParameterizedTest
  @ValueSource(strings = {"451 4.7.1 slow down", "421 4.7.0 too fast", "450 4.2.1 too fast"})
  void aLimitOnTheRateDelaysMessagesAndLosesNone(String answer) throws IOException {
    AtomicInteger asked = new AtomicInteger();
    relay.onRecipient = _ -> asked.incrementAndGet() / 10 == 1 ? answer : "250 ok";
    assertAllArriveOnce();
  }

  @Test
  void aServerThatTakesOneAttemptInSixGetsEveryMessage() throws IOException {
    AtomicInteger asked = new AtomicInteger();
    relay.onRecipient = _ -> asked.incrementAndGet() % 6 == 0 ? "250 ok" : "451 slow down";
    assertAllArriveOnce();
  }

  @Test
  void aServerThatAllowsOneConnectionGetsEveryMessage() throws IOException {
    relay.maxConnections = 1;
    assertAllArriveOnce();
  }

  @Test
  void a421AndAResetAfterTheDotLeaveNoDoubt() throws IOException {
    Set<String> seen = ConcurrentHashMap.newKeySet();
    relay.onDot = to -> seen.add(to) ? "421 4.3.2 shutting down" : "250 ok";
    assertAllArriveOnce();
  }

  @Test
  void aQuotaThatOutlastsThePatienceStopsTheRunAndAFullMailboxDoesNot() throws IOException {
    patience = Duration.ofMillis(50);
    relay.onRecipient = _ -> "454 quota";
    assertHolds("Stopped with 30 to go: the server has taken nothing", send());
    patience = Duration.ofMinutes(1);
    relay.onRecipient = to -> to.startsWith("m3@") ? "452 4.2.2 mailbox full" : "250 ok";
    assertHolds("29 sent, 0 sent before, 1 failed", send());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aMailingEndsWhenVotingDoes(boolean closedEarly) throws IOException {
    Instant deadline = closedEarly ? voting.deadline() : Instant.now();
    VotingState over = new VotingState(deadline, closedEarly, new BitSet(), new BitSet());
    relay.onDot =
        _ -> {
          voting = over;
          return "250 ok";
        };
    String why = closedEarly ? "has closed" : "has passed";
    assertHolds(why, send());
    assertTrue(relay.taken.size() <= 3, relay.taken::toString);
    assertHolds(why, assertThrows(IllegalStateException.class, this::send).getMessage());
  }

  @Test
  void aRefusalAndAResetCostOnlyThatMessage() throws IOException {
    relay.onRecipient = to -> to.startsWith("m3@") ? "550 5.1.1 no such user, bye" : "250 ok";
    assertHolds("29 sent, 0 sent before, 1 failed", send());
  }

  @Test
  void fullMailboxesUseNoneOfThePatience() throws IOException {
    patience = Duration.ZERO;
    relay.onRecipient = to -> to.startsWith("m29@") ? "250 ok" : "452 4.2.2 mailbox full";
    assertHolds("1 sent, 0 sent before, 29 failed", send());
  }

  @Test
  void deferralsThatNameNoCauseKeepNoRetryFromItsTurn() throws IOException {
    relay.onRecipient = _ -> "550 no";
    send();
    send();
    Set<String> offered = ConcurrentHashMap.newKeySet();
    Set<String> early = ConcurrentHashMap.newKeySet();
    relay.onRecipient =
        to -> {
          if (offered.add(to)) {
            return "452 Mailbox full";
          }
          if (offered.size() < MEMBERS) {
            early.add(to);
          }
          return "250 ok";
        };
    assertAllArriveOnce();
    assertEquals(Set.of(), early);
  }

  /** One pause would outlast the test. */
  @Test
  void deferralsThatNameNoCauseDoNotHoldUpTheLastRetry() throws IOException {
    relay.onRecipient = _ -> "550 no";
    send();
    send();
    MailServer server = new MailServer(relay.address(), "vote@example.org", null, login);
    Duration hour = Duration.ofHours(1);
    Mailing mailing =
        new Mailing(
            merge(Kind.CODE), server, new Mailing.Settings(1e6, 1, 1, Resend.NONE, hour, hour));
    AtomicInteger offered = new AtomicInteger();
    relay.onRecipient = _ -> offered.incrementAndGet() == MEMBERS ? "250 ok" : "452 Mailbox full";
    relay.onDot =
        _ -> {
          mailing.stop("the round is over");
          return "250 ok";
        };
    assertHolds("Stopped with 29 to go", run(mailing));
    assertEquals(1, relay.taken.size());
  }

  @Test
  void runsThatTheWaitEndsGiveEachRetryItsTurn() throws IOException {
    relay.onRecipient = _ -> "550 no";
    send();
    send();
    patience = Duration.ZERO;
    List<String> offered = new CopyOnWriteArrayList<>();
    relay.onRecipient =
        to -> {
          offered.add(to);
          return "452 Mailbox full";
        };
    MailServer server = new MailServer(relay.address(), "vote@example.org", null, login);
    var oneAtATime = new Mailing.Settings(1e6, 1, 1, Resend.NONE, Duration.ofMillis(1), patience);
    for (int runs = 1; runs <= MEMBERS; runs++) {
      assertHolds("Stopped with 30 to go", run(new Mailing(merge(Kind.CODE), server, oneAtATime)));
      assertEquals(runs, offered.size());
      assertEquals(runs, Set.copyOf(offered).size());
    }
  }

  @Test
  void aRoundOfRetriesCountsTowardsTheWait() throws IOException {
    int offered = retriesOfferedPastTheWait();
    assertTrue(offered > 0 && offered <= 30, offered + " attempts");
  }

  @Test
  void theWaitEndsARoundOfRetries() throws IOException {
    assertTrue(retriesOfferedPastTheWait() < 30, "it went on past the wait");
  }

  private int retriesOfferedPastTheWait() throws IOException {
    relay.onRecipient = _ -> "550 no";
    send();
    send();
    patience = Duration.ofNanos(1);
    AtomicInteger offered = new AtomicInteger();
    relay.onRecipient =
        _ -> {
          offered.incrementAndGet();
          return "451 try later";
        };
    assertHolds("Stopped with 30 to go", send());
    return offered.get();
  }

  @Test
  void aRefusalThatQuotesHerCodeIsListedWithoutIt() throws IOException {
    relay.onDot = to -> to.startsWith("m3@") ? "554 spam: #" + codes.get(3) : "250 ok";
    assertFalse(send().contains(codes.get(3)));
    assertHolds("554 spam", Files.readString(dir.resolve("failed.csv")));
    assertFalse(Files.readString(dir.resolve("failed.csv")).contains(codes.get(3)));
  }

  @Test
  void aLogWhoseLineEndsWereChangedLosesNothing() throws IOException {
    send();
    Path log = dir.resolve("sent");
    Files.writeString(log, Files.readString(log).replace("\n", "\r\n"));
    send();
    assertHolds("0 sent, 30 sent before", send());
  }

  @Test
  void aListThatIsSavedDuringTheRunStopsItBeforeAnyWrongMessage() throws IOException {
    // Long rows, so that most are read after the first message.
    rows.replaceAll(row -> row.replace("1 Mill Lane", "x".repeat(4000)));
    String sorted = headings + "\n" + String.join("", rows.reversed());
    relay.onDot =
        _ -> {
          save(sorted);
          return "250 ok";
        };
    assertHolds("has changed", send());
    assertEquals(relay.taken.size(), Set.copyOf(relay.taken).size());
    relay.onDot = _ -> "250 ok";
    assertAllArriveOnce();
  }

  private void save(String list) {
    try {
      Files.writeString(dir.resolve("codes.csv"), list, StandardOpenOption.WRITE);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Writes a list of failures while it shuts down, as a mailing does after Ctrl-C. */
  static final class Interrupted {
    private Interrupted() {}

    public static void main(String[] args) throws IOException {
      FailureList list = FailureList.read(Path.of(args[0]));
      var rows = List.of(new FailureList.Row("7", "Al", "", "no address"));
      Runtime.getRuntime().addShutdownHook(new Thread(new FutureTask<>(() -> list.write(rows))));
    }
  }

  @Test
  void theFailuresAreListedAfterCtrlC() throws Exception {
    Path file = dir.resolve("failed.csv");
    String java = ProcessHandle.current().info().command().orElseThrow();
    String classes = System.getProperty("java.class.path");
    new ProcessBuilder(java, "-cp", classes, Interrupted.class.getName(), file.toString())
        .start()
        .waitFor();
    assertHolds("no address", Files.readString(file));
  }

  /** B1605. */
  @Test
  void aBrokenLoginOrADeferredGreetingIsTriedAgain() throws IOException {
    login =
        new MailServer.Login("vote", Files.writeString(dir.resolve("password"), "secret"), false);
    AtomicInteger greetings = new AtomicInteger();
    relay.maxConnections = 1;
    relay.onHello = usual -> greetings.incrementAndGet() == 3 ? "451 4.3.0 later" : usual;
    relay.onLogin =
        _ -> {
          if (greetings.get() == 2) {
            throw new UncheckedIOException(new IOException("it hangs up"));
          }
          return "235 ok";
        };
    relay.onRecipient =
        _ ->
            switch (greetings.get()) {
              case 1 -> "421 4.3.2 restarting";
              case 3 -> "530 5.7.0 log in first";
              default -> "250 ok";
            };
    assertAllArriveOnce();
  }

  @Test
  void aRefusedTokenIsCalledSo() throws IOException {
    Path token = Files.writeString(dir.resolve("token"), "ya29.stale");
    login = new MailServer.Login("vote@example.org", token, true);
    // As Google's servers do, it answers with a challenge that holds {"status":"401"}.
    relay.onLogin = _ -> "334 eyJzdGF0dXMiOiI0MDEifQ==";
    String complaint = assertThrows(IllegalStateException.class, this::send).getMessage();
    assertHolds("The token may have expired", complaint);
    assertFalse(complaint.contains("ya29"));
  }

  @Test
  void aTokenIsReadAgainForEachConnection() throws IOException {
    Path token = Files.writeString(dir.resolve("token"), "ya29.old\r\n");
    login = new MailServer.Login("vote@example.org", token, true);
    Set<String> logins = ConcurrentHashMap.newKeySet();
    relay.maxConnections = 1;
    relay.onLogin =
        line -> {
          logins.add(new String(Base64.getDecoder().decode(line.split("XOAUTH2 ", 2)[1]), UTF_8));
          return "235 ok";
        };
    Path renewed = Files.writeString(dir.resolve("renewed"), "ya29.new");
    relay.onDot = _ -> renew(renewed, token) ? "421 4.7.0 token expired" : "250 ok";
    assertAllArriveOnce();
    assertEquals(
        Set.of(
            "user=vote@example.org\1auth=Bearer ya29.old\1\1",
            "user=vote@example.org\1auth=Bearer ya29.new\1\1"),
        logins);

    Files.writeString(token, "{\"access_token\": \"ya29.secret\"}");
    String complaint = assertThrows(IOException.class, this::send).getMessage();
    assertHolds("the access token alone", complaint);
    assertFalse(complaint.contains("ya29"));
  }

  private static boolean renew(Path renewed, Path token) {
    try {
      return Files.exists(renewed)
          && Files.exists(Files.move(renewed, token, StandardCopyOption.ATOMIC_MOVE));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Test
  void aMemberWhoseAddressWasCorrectedAfterHerMailIsListed() throws IOException {
    OpenRoll roll = new OpenRoll(dir, 1, 6, 1);
    var definition = roll.manifest.definition();
    MailServer server = new MailServer(relay.address(), "vote@example.org", null, login);
    for (String failed : List.of("0 failed", "1 failed")) {
      MailMerge merge =
          new MailMerge(
              MemberList.of(roll.codes(1)),
              roll.manifest,
              new Messages(definition, List.of(), Kind.CODE, List.of(), ""),
              () -> VotingState.atStart(definition));
      merge.follow(new CorrectedAddresses(roll.desk(1)));
      said.addAll(merge.check(Progress.NONE));
      assertHolds(failed, run(new Mailing(merge, server, settings(1e6, 1, Resend.NONE, patience))));
      roll.correct(MemberRow.named("M1", "", "right@example.net"));
    }
  }

  @Test
  void aStoppedMailingListsAllWhomItDidNotReach() throws IOException {
    relay.onRecipient = to -> to.startsWith("m0@") ? "250 ok" : "454 quota";
    MailServer server = new MailServer(relay.address(), "vote@example.org", null, login);
    var impatient =
        new Mailing.Settings(1e6, 1, 1, Resend.NONE, Duration.ofMillis(1), Duration.ZERO);
    assertHolds("Stopped with 29 to go", run(new Mailing(merge(Kind.CODE), server, impatient)));
    String listed = Files.readString(dir.resolve("failed.csv"));
    for (int i = 1; i < MEMBERS; i++) {
      String hers = "m" + i + "@example.org";
      assertTrue(listed.contains(hers), hers + " is neither mailed nor listed");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void remindersReachLateMembersAndNewCodesButNobodyWhoVotesMeanwhile(boolean withCodes)
      throws IOException {
    OpenRoll roll = new OpenRoll(dir, 1, 4, 2);
    roll.amend(Amender.Action.REPLACE, OpenRoll.id("M1"));
    roll.amend(
        Amender.Action.ADD,
        MemberRow.named("N", "Late", "n@example.org").with(Map.of("Branch", "North")));
    Path waiting = dir.resolve("waiting.csv");
    assertEquals(5, roll.desk(1).saveWaitingToMerge(waiting));
    var definition = roll.manifest.definition();
    VotingState state = VotingState.atStart(definition);
    state.voted().set(roll.member("M2").index());
    MailMerge merge =
        new MailMerge(
            MemberList.of(waiting),
            roll.manifest,
            new Messages(definition, List.of(), Kind.REMINDER, List.of(), ""),
            () -> state);
    merge.useSite(OpenRoll.SITE);
    if (withCodes) {
      merge.useCodes(List.of(roll.codes(1)));
    } else {
      merge.skipVoters();
    }
    said.addAll(merge.check(Progress.NONE));
    run(
        new Mailing(
            merge,
            new MailServer(relay.address(), "vote@example.org", null, login),
            settings(1e6, 1, Resend.NONE, patience)));
    assertEquals(
        List.of("m1@example.org", "m3@example.org", "m4@example.org", "n@example.org"),
        relay.taken.stream().sorted().toList());
  }
}
