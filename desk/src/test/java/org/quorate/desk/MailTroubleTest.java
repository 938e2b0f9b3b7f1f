package org.quorate.desk;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.quorate.registrar.OpenRoll.assertHolds;
import static org.quorate.registrar.OpenRoll.assertRefused;

import jakarta.mail.internet.MimeMessage;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.base.testing.Eventually;
import org.quorate.base.testing.KnownBug;
import org.quorate.mail.MailServer;
import org.quorate.mail.Messages;
import org.quorate.mail.ScriptedRelay;
import org.quorate.mail.SingleMails;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.roll.Credential;
import org.quorate.registrar.CodeState;
import org.quorate.registrar.DeskRefusal;
import org.quorate.registrar.Details;
import org.quorate.registrar.MemberRow;
import org.quorate.registrar.OpenRoll;
import org.quorate.registrar.SharedRegister;
import org.quorate.registrar.changes.Amender;

/** Whatever the mail server answers, a member keeps a code, or is told how to get one. */
class MailTroubleTest {
  private static final String HERS = "m1@example.org";
  private static final MemberRow CORRECTED = MemberRow.named("M1", "", "right@example.net");

  @TempDir Path dir;
  private final Deque<AutoCloseable> opened = new ArrayDeque<>();
  private ScriptedRelay relay;
  private OpenRoll roll;
  private ClerkActions work;
  private LostCodePages lost;
  private WebFront front;

  private <T extends AutoCloseable> T closedLater(T one) {
    opened.push(one);
    return one;
  }

  /** Her section has one spare. */
  @BeforeEach
  void open() throws IOException {
    roll = new OpenRoll(dir, 1, 6, 1);
    relay = closedLater(new ScriptedRelay());
    startDesk();
  }

  private void startDesk() throws IOException {
    Definition definition = roll.manifest.definition();
    SharedRegister live = closedLater(new SharedRegister(roll.desk(1)));
    var mails =
        new SingleMails(
            new MailServer(relay.address(), "vote@example.org", null, null),
            new Messages(definition, List.of(), Messages.Kind.CODE, List.of(), ""),
            OpenRoll.SITE,
            live.headings());
    work =
        new ClerkActions(
            live,
            closedLater(new StaffStore(roll.secret(1), () -> roll.now)),
            mails,
            definition::closes);
    lost =
        closedLater(new LostCodePages(work, URI.create("http://localhost/"), null, () -> roll.now));
    front =
        closedLater(
            new WebFront(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), null, lost));
  }

  @AfterEach
  void close() throws Exception {
    for (AutoCloseable one : opened) {
      one.close();
    }
  }

  private void watch() throws IOException {
    BookJournal journal = new BookJournal(roll.secret(1), () -> roll.now, _ -> {});
    journal.use(work.live().desk);
    closedLater(new DeskWatch(work, journal, dir.resolve("sent")));
  }

  private String post(String path, String form) throws Exception {
    return post(InetAddress.getLoopbackAddress(), path, form);
  }

  private String post(InetAddress from, String path, String form) throws Exception {
    try (HttpClient client = HttpClient.newBuilder().localAddress(from).build()) {
      return client
          .send(
              HttpRequest.newBuilder(front.address().resolve(path))
                  .timeout(Duration.ofMinutes(1))
                  .header("Content-Type", "application/x-www-form-urlencoded")
                  .POST(HttpRequest.BodyPublishers.ofString(form))
                  .build(),
              HttpResponse.BodyHandlers.ofString())
          .body();
    }
  }

  private String nextMail() throws Exception {
    String text = relay.texts.poll(1, TimeUnit.MINUTES);
    assertNotNull(text, () -> "no further mail, after those to " + relay.taken);
    return new MimeMessage(null, new ByteArrayInputStream(text.getBytes(ISO_8859_1)))
        .getContent()
        .toString();
  }

  /** Returns the form of the link's button. */
  private String askForLink() throws Exception {
    post("/", "who=M1");
    String mail = nextMail();
    return mail.substring(mail.indexOf("id=M1")).strip();
  }

  private void assertSheGetsTheOneSpare() throws Exception {
    String code = nextMail().replaceAll("(?s).*/#(\\S+).*", "$1");
    assertTrue(roll.board.canVote(Credential.parse(roll.manifest, code).member()));
    assertEquals(1, roll.board.amendments());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRefusedAddressIsCorrectedAndGetsACode(boolean atTheEnd) throws Exception {
    relay.onRecipient = atTheEnd ? _ -> "250 ok" : _ -> "550 5.1.1 no such user";
    relay.onDot = _ -> "550 5.1.1 no such user";
    assertRefused(
        atTheEnd ? "NOT_TAKEN" : "NO_EMAIL", () -> work.replaceAndMail(roll.member("M1")));
    assertEquals(atTheEnd ? 1 : 0, roll.board.amendments());
    roll.correct(CORRECTED);
    relay.onRecipient = _ -> "250 ok";
    relay.onDot = _ -> "250 ok";
    work.replaceAndMail(roll.member("M1"));
    assertSheGetsTheOneSpare();
    assertEquals(List.of(CORRECTED.email()), relay.taken);
  }

  @Test
  void aCorrectionKeepsHerOnlyCodeAndTheWarningThatItMayNotHaveGone() throws Exception {
    relay.onDot = _ -> "bye";
    assertRefused("NOT_MAILED", () -> work.replaceAndMail(roll.member("M1")));
    roll.correct(CORRECTED);
    work.live().refresh();
    assertEquals(Optional.of(CodeState.UNSENT), work.live().stateOf(roll.member("M1")));
    assertRefused("CHANGED_MEANWHILE", () -> work.mailAgain("M1"));
    roll.amend(Amender.Action.ADD, OpenRoll.id("M1"));
    assertTrue(roll.board.canVote(roll.handed.getFirst().holder().index()));
    assertHolds("former address", roll.notes);
  }

  @Test
  void afterTheCloseNobodyIsPromisedACode() throws Exception {
    roll.now = roll.manifest.definition().closes();
    assertHolds("Voting has closed", List.of(post("/", "who=M1")));
    Staff carl = Staff.of("carl", Staff.Role.CLERK, 1, "password");
    assertRefused(
        "CLOSED",
        () -> work.askAddition(carl, MemberRow.named("M9", "Kit", "kit@example.org"), List.of()));
  }

  @Test
  void pressesWhileHerMailIsDeferredCostHerNothing() throws Exception {
    String button = askForLink();
    relay.onRecipient = _ -> "451 4.7.1 later";
    for (int press = 0; press < 4; press++) {
      assertHolds("your code was not changed", post("/confirm", button));
    }
    assertEquals(0, roll.board.amendments());
    relay.onRecipient = _ -> "250 ok";
    assertHolds("has been sent", post("/confirm", button));
    assertSheGetsTheOneSpare();
  }

  @Test
  void aDeferredLinkAndADeferredCodeAreSentAgainAndSheIsTold() throws Exception {
    AtomicInteger offered = new AtomicInteger();
    relay.onDot = _ -> offered.incrementAndGet() % 2 == 1 ? "451 4.7.1 later" : "250 ok";
    assertHolds("no longer works", post("/confirm", askForLink()));
    watch();
    assertSheGetsTheOneSpare();
    assertEquals(List.of(HERS, HERS), relay.taken);
  }

  @Test
  void aLinkWhoseAnswerIsLostCountsAsSent() throws Exception {
    relay.onDot = _ -> "bye";
    post("/", "who=M1");
    Eventually.says("DONE", () -> work.book().lines("M1", Long.MAX_VALUE, 9).toString());
  }

  @Test
  void aFullOldMailboxDoesNotBlockHerNewAddress() throws Exception {
    Staff carl = new Staff("carl", Staff.Role.CLERK, 9, "");
    work.book().add(StaffStore.COMMAND, carl.name(), "", carl.role(), carl.limit());
    MemberRow seen = roll.member("M1");
    work.askCorrection(
        carl,
        seen,
        new MemberRow(seen.index(), "M1", seen.name(), CORRECTED.email(), "", seen.details()),
        List.of());
    Staff olive = new Staff("olive", Staff.Role.CLERK, 9, "");
    var asked = work.live().proposals().getFirst();
    // B1606: these say nothing about her mailbox.
    relay.onDot = _ -> "550 5.4.5 daily sending limit exceeded";
    assertRefused("MAIL_DOWN", () -> work.approve(olive, asked));
    for (String answer :
        List.of(
            "554 5.7.1 relay access denied",
            "550 5.4.5 daily limit",
            "550 Daily sending limit exceeded",
            "450 4.1.8 bad sender",
            "450 4.2.0 greylisted")) {
      relay.onRecipient = _ -> answer;
      assertRefused("MAIL_DOWN", () -> work.approve(olive, asked));
    }
    relay.onRecipient = to -> to.equals(HERS) ? "452 4.2.2 mailbox full" : "250 ok";
    assertFalse(work.approve(olive, asked));
  }

  /** Stops the pages, which first send each link that was asked for. */
  private List<String> mailedInAll() {
    opened.removeAll(List.of(front, lost));
    front.close();
    lost.close();
    return relay.taken;
  }

  @Test
  void anAddressWithACurledApostropheGetsALink() throws Exception {
    roll.correct(MemberRow.named("M1", "", "o'dale@example.org"));
    work.live().refresh();
    post("/", "who=" + PageCall.encoded("o’dale@example.org"));
    assertEquals(List.of("o'dale@example.org"), mailedInAll());
  }

  @Test
  void aStrangerCannotUseUpHerLinks() throws Exception {
    for (int link = 0; link < 3; link++) {
      post(InetAddress.ofLiteral("127.0.0.2"), "/", "who=M1");
      nextMail();
    }
    post("/", "who=M1");
    assertEquals(4, mailedInAll().size(), "her own request got no link");
  }

  @Test
  void aWindowsLineBreakInHerAddressDoesNotBlockAMove() throws Exception {
    roll.correct(OpenRoll.id("M1").with(Map.of("Street", "Flat 2\r\n1 Pear Lane")));
    work.live().refresh();
    Staff carl = new Staff("carl", Staff.Role.CLERK, 9, "");
    work.book().add(StaffStore.COMMAND, carl.name(), "", carl.role(), carl.limit());
    MemberRow seen = roll.member("M1");
    List<String> posted =
        seen.details().cells().stream()
            .map(cell -> PageCall.tidy(cell.replace("North", "South")))
            .toList();
    Details moved = new Details(seen.details().headings(), posted);
    try {
      work.askCorrection(
          carl, seen, new MemberRow(seen.index(), "M1", seen.name(), HERS, "", moved), List.of());
    } catch (DeskRefusal refusal) {
      throw new AssertionError("refused: " + refusal.reason, refusal);
    }
    assertEquals(1, work.live().proposals().size());
  }

  @Test
  void aRemovedClerksRequestStaysVoidWhenHerNameIsGivenAgain() throws Exception {
    Staff carl = new Staff("carl", Staff.Role.CLERK, 9, "");
    work.book().add("olive", carl.name(), "", carl.role(), carl.limit());
    MemberRow seen = roll.member("M1");
    work.askCorrection(
        carl, seen, new MemberRow(seen.index(), "M1", "Al", HERS, "", seen.details()), List.of());
    work.book().remove("olive", "carl");
    work.book().add("olive", carl.name(), "", carl.role(), carl.limit());
    Staff olive = new Staff("olive", Staff.Role.CLERK, 9, "");
    assertRefused("ASKER_GONE", () -> work.approve(olive, work.live().proposals().getFirst()));
  }

  @Test
  void aCodeThatThePortalHasShownIsErasedThoughHerMailboxIsGone() throws Exception {
    relay.onRecipient = _ -> "550 5.1.1 no such user";
    lost.mailToo(work.replaceToShow(roll.member("M1")));
    work.live().refresh();
    assertEquals(Optional.of(CodeState.NOT_VOTED), work.live().stateOf(roll.member("M1")));
  }

  @Test
  void thePortalRevokesNoCodeWhileMailIsDownAndMailsADeferredOneLater() throws Exception {
    relay.onRecipient = _ -> "451 4.7.1 later";
    assertRefused("MAIL_DOWN", () -> work.replaceToShow(roll.member("M1")));
    assertEquals(0, roll.board.amendments());
    relay.onRecipient = _ -> "250 ok";
    AtomicInteger offered = new AtomicInteger();
    relay.onDot = _ -> offered.incrementAndGet() <= 2 ? "451 4.7.1 later" : "250 ok";
    Amender.NewCode shown = work.replaceToShow(roll.member("M1"));
    assertRefused("NOT_TAKEN", () -> work.mailShown(shown));
    assertEquals(Optional.of(CodeState.UNSENT), work.live().stateOf(roll.member("M1")));
    lost.mailToo(shown);
    assertSheGetsTheOneSpare();
  }

  /** B1742. Exim's answers have no enhanced codes, and its quota may spare its own domain. */
  @Test
  void aBareRefusalSaysNothingOfHerMailbox() throws Exception {
    MemberRow her = roll.member("M1");
    relay.onRecipient = to -> to.equals(HERS) ? "550 Daily sending limit exceeded" : "250 ok";
    assertRefused("MAIL_DOWN", () -> work.replaceToShow(her));
    assertRefused("MAIL_DOWN", () -> work.replaceAndMail(her));
    assertRefused("MAIL_DOWN", () -> work.tell(her, "link_mail", "", false));
    assertRefused("roll correct", () -> work.tell(her, "moved_mail", "", true));
    assertEquals(0, roll.board.amendments());

    relay.onRecipient = _ -> "550 5.1.1 no such user";
    assertFalse(work.tell(her, "link_mail", "", false));
  }

  /** B2070. Whatever its code, an answer at a message's end may be about the sender. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "554 5.2.2 mailbox full; STOREDRV.Submission.Exception:QuotaExceededException",
        "554 5.2.0 STOREDRV.Submission.Exception:SubmissionQuotaExceededException",
        "550 5.4.5 Daily user sending limit exceeded",
        "550 5.1.1 unknown",
        "452 4.2.2 over quota",
        "bye"
      })
  void aServerThatTakesNoWholeMessageRevokesNoCodeAndChangesNoAddress(String answer)
      throws Exception {
    relay.onDot = _ -> answer;
    relay.onNotice = _ -> answer;
    MemberRow her = roll.member("M1");
    assertRefused("MAIL_DOWN", () -> work.replaceAndMail(her));
    assertRefused("MAIL_DOWN", () -> work.replaceToShow(her));
    Staff carl = new Staff("carl", Staff.Role.CLERK, 9, "");
    work.book().add(StaffStore.COMMAND, carl.name(), "", carl.role(), carl.limit());
    Staff olive = new Staff("olive", Staff.Role.CLERK, 9, "");
    Details south =
        new Details(
            her.details().headings(),
            her.details().cells().stream().map(cell -> cell.replace("North", "South")).toList());
    for (MemberRow wanted :
        List.of(
            new MemberRow(her.index(), "M1", her.name(), CORRECTED.email(), "", her.details()),
            new MemberRow(her.index(), "M1", her.name(), HERS, "", south))) {
      work.askCorrection(carl, her, wanted, List.of());
      var asked = work.live().proposals().getFirst();
      assertRefused("MAIL_DOWN", () -> work.approve(olive, asked));
      work.decline(olive, asked);
    }
    assertEquals(0, roll.board.amendments());
    assertEquals(her, roll.member("M1"));
  }

  /** B2054. */
  @ParameterizedTest
  @ValueSource(strings = {"452 4.2.2 Over quota: sending limit", "552 5.2.2 Over quota"})
  void aServerThatCallsEveryMailboxFullChangesNoAddress(String answer) throws Exception {
    MemberRow her = roll.member("M1");
    Staff carl = work.book().add(StaffStore.COMMAND, "carl", "", Staff.Role.CLERK, 9);
    Staff olive = new Staff("olive", Staff.Role.CLERK, 9, "");
    MemberRow wanted =
        new MemberRow(her.index(), "M1", her.name(), CORRECTED.email(), "", her.details());
    work.askCorrection(carl, her, wanted, List.of());
    var asked = work.live().proposals().getFirst();
    relay.onRecipient = _ -> answer;
    assertRefused("MAIL_DOWN", () -> work.approve(olive, asked));
    assertEquals(her, roll.member("M1"));

    relay.onRecipient = to -> to.equals(HERS) ? answer : "250 ok";
    assertFalse(work.approve(olive, asked));
    assertEquals(CORRECTED.email(), roll.member("M1").email());
  }

  @Test
  @KnownBug(id = "B2050", failsWith = "holds no code that can vote")
  void aQuotaThatEndsWithTheNoticeLeavesHerACode() throws Exception {
    relay.onDot = _ -> "550 5.4.5 Daily user sending limit exceeded";
    MemberRow her = roll.member("M1");
    assertThrows(DeskRefusal.class, () -> work.replaceAndMail(her));
    assertEquals(List.of(), relay.taken);
    assertTrue(roll.board.canVote(her.index()), "the member holds no code that can vote");
  }

  private void refuseTheCodeOf(String id) {
    relay.onDot = _ -> "550 5.4.5 Daily user sending limit exceeded";
    assertRefused("NOT_TAKEN", () -> work.replaceAndMail(roll.member(id)));
  }

  /** B2050. */
  @Test
  void aCodeThatWasNotTakenIsSentOnceByADeskThatStartsFromAnOldCopy() throws Exception {
    byte[] old = Files.readAllBytes(roll.secret(1));
    refuseTheCodeOf("M1");
    while (opened.size() > 1) {
      opened.pop().close();
    }
    Files.write(roll.secret(1), old);
    startDesk();
    work.live().refresh();
    relay.onDot = _ -> "250 ok";
    for (int start = 0; start < 2; start++) {
      new OwedCodes(work).sendIfDue(() -> false);
    }
    assertEquals(List.of(HERS), relay.taken);
    assertSheGetsTheOneSpare();
    assertHolds("(desk)", work.book().lines("M1", Long.MAX_VALUE, 1).toString());
  }

  @Test
  void owedCodesAreOfferedEverMoreRarelyAndNoneHoldsUpAnother() throws Exception {
    refuseTheCodeOf("M1");
    refuseTheCodeOf("M4");
    AtomicInteger offered = new AtomicInteger();
    relay.onDot = _ -> "451 4.7.1 not yet, " + offered.incrementAndGet();
    OwedCodes owed = new OwedCodes(work);
    for (int second = 0; second < 80; second++) {
      roll.now = roll.now.plusSeconds(1);
      owed.sendIfDue(() -> false);
    }
    assertEquals(5, offered.get(), "at 0, 5, 15, 35 and 75 s");

    relay.onDot = to -> to.equals(HERS) ? "554 5.7.1 not for her" : "250 ok";
    for (int turn = 0; turn < 2; turn++) {
      roll.now = roll.now.plus(OwedCodes.LONGEST_WAIT);
      owed.sendIfDue(() -> false);
    }
    assertEquals(List.of("m4@example.org"), relay.taken);
    assertEquals(List.of("M1"), work.owed());
  }

  @Test
  void noCodeIsOwedOnceItMayHaveGoneOrIsRevokedOrVotingHasClosed() throws Exception {
    refuseTheCodeOf("M1");
    refuseTheCodeOf("M4");
    assertEquals(List.of("M1", "M4"), work.owed());
    Instant now = roll.now;
    roll.now = roll.manifest.definition().closes();
    assertEquals(List.of(), work.owed());

    roll.now = now;
    roll.amend(Amender.Action.REVOKE, OpenRoll.id("M4"));
    work.live().refresh();
    relay.onDot = _ -> "bye";
    assertRefused("NOT_MAILED", () -> work.mailAgain("M1"));
    assertEquals(List.of(), work.owed());
  }

  @Test
  void sheIsToldBeforeHerCodeIsRevoked() throws Exception {
    relay.onNotice = _ -> roll.board.amendments() == 0 ? "250 ok" : "554 too late";
    work.replaceAndMail(roll.member("M1"));
    assertEquals(List.of(HERS), relay.notices);
    assertSheGetsTheOneSpare();
  }

  /** B2070. */
  @Test
  void aLinkThatTheSendersFullMailboxStopsIsSentAgain() throws Exception {
    AtomicInteger offered = new AtomicInteger();
    relay.onDot = _ -> offered.incrementAndGet() == 1 ? "554 5.2.2 mailbox full" : "250 ok";
    assertHolds("id=M1", askForLink());
  }

  /** B1604. */
  @Test
  void aFullMailboxDoesNotKeepHerFromThePortal() throws Exception {
    relay.onRecipient = _ -> "452 4.2.2 mailbox full";
    assertTrue(roll.board.canVote(work.replaceToShow(roll.member("M1")).holder().index()));
  }
}
