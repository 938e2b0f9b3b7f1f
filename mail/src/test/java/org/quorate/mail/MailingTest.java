package org.quorate.mail;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import jakarta.mail.MessagingException;
import jakarta.mail.internet.InternetAddress;
import jakarta.mail.internet.MimeMessage;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.quorate.election.Progress;
import org.quorate.mail.Mailing.Resend;
import org.quorate.mail.Messages.Kind;
import org.subethamail.smtp.MessageContext;
import org.subethamail.smtp.MessageHandler;
import org.subethamail.smtp.RejectException;
import org.subethamail.smtp.auth.EasyAuthenticationHandlerFactory;
import org.subethamail.smtp.auth.LoginFailedException;
import org.subethamail.smtp.server.SMTPServer;
import org.subethamail.smtp.server.Session;

/** Sends to SubEtha, an SMTP server that shares no code with the client. */
@Timeout(120)
class MailingTest extends MailFixture {
  private record Mail(String to, MimeMessage message) {}

  private SMTPServer server;
  private Mailing mailing;
  private String host = "127.0.0.1";
  private String password = "right";
  private final List<Mail> inbox = new CopyOnWriteArrayList<>();

  /** What the server does, once, with a message for an address. */
  private final Map<String, String> plans = new ConcurrentHashMap<>();

  @BeforeEach
  void start() {
    server =
        SMTPServer.port(0)
            .bindAddress(InetAddress.getLoopbackAddress())
            .hostName("localhost")
            .requireAuth()
            .authenticationHandlerFactory(
                new EasyAuthenticationHandlerFactory(
                    (_, given, _) -> {
                      if (!given.equals("right")) {
                        throw new LoginFailedException();
                      }
                    }))
            .messageHandlerFactory(Handler::new)
            .build();
    server.start();
  }

  @AfterEach
  void stop() {
    server.stop();
  }

  private final class Handler implements MessageHandler {
    private final MessageContext context;
    private String to;

    Handler(MessageContext context) {
      this.context = context;
    }

    @Override
    public void from(String from) {}

    @Override
    public void recipient(String recipient) throws RejectException {
      to = recipient;
      if (plans.remove(to, "unknown user")) {
        throw new RejectException(550, "no such user");
      }
    }

    @Override
    public String data(InputStream data) throws RejectException, IOException {
      try {
        MimeMessage message = new MimeMessage(null, data);
        if (plans.remove(to, "busy")) {
          throw new RejectException(451, "try again");
        }
        inbox.add(new Mail(to, message));
      } catch (MessagingException e) {
        throw new IOException(e);
      }
      if (plans.remove(to, "hang up")) {
        ((Session) context).closeSocket();
      } else if (plans.remove(to, "stop")) {
        mailing.stop("interrupted");
      }
      return null;
    }

    @Override
    public void done() {}
  }

  private Mailing mailing(Kind kind, double rate, int round, Resend resend) throws IOException {
    URI address = URI.create("smtp://" + host + ":" + server.getPortAllocated());
    var login =
        new MailServer.Login("vote", Files.writeString(dir.resolve("password"), password), false);
    mailing =
        new Mailing(
            merge(kind),
            new MailServer(
                address, "Our Society <vote@example.org>", "Désk <help@example.org>", login),
            settings(rate, round, resend, Duration.ofMinutes(1)));
    return mailing;
  }

  private String send() throws IOException {
    return run(mailing(Kind.CODE, 1e6, 1, Resend.NONE));
  }

  private MimeMessage only(String to) {
    List<Mail> found = inbox.stream().filter(mail -> mail.to.equals(to)).toList();
    assertEquals(1, found.size(), to);
    return found.getFirst().message;
  }

  @Test
  void eachMemberGetsHerOwnCodeOnceHoweverOftenTheRunIsCut() throws Exception {
    plans.putAll(
        Map.of(
            "m3@example.org",
            "busy",
            "m5@example.org",
            "hang up",
            "m9@example.org",
            "unknown user",
            "m12@example.org",
            "stop"));
    rows.set(1, row(1, "Al", "", ""));
    String first = send();
    assertTrue(
        first.contains("\"109\": 550 no such user") && first.contains("\"101\": no e-mail"), first);
    assertTrue(
        first.contains("\"105\": may have been sent") && first.contains("Stopped with"), first);

    Files.writeString(dir.resolve("sent"), "UNKNOWN 12", StandardOpenOption.APPEND);
    rows.set(1, row(1, "Al", "m1@example.org", ""));
    Collections.reverse(rows);
    send();
    for (int i = 0; i < MEMBERS; i++) {
      assertTrue(
          only("m" + i + "@example.org").getContent().toString().contains("/#" + codes.get(i)));
    }
    assertTrue(send().startsWith("0 sent, 29 sent before, 1 failed"));
    assertEquals(2, Files.readAllLines(dir.resolve("failed.csv")).size());
    assertTrue(
        run(mailing(Kind.CODE, 1e6, 1, Resend.UNKNOWN))
            .startsWith("1 sent, 29 sent before, 0 failed"));
    assertFalse(Files.exists(dir.resolve("failed.csv")));
  }

  @Test
  void membersTextStaysTextInHerOwnLanguage() throws Exception {
    template("en.txt", "\uFEFFSubject: For {{Name}}\r\n\r\n{{name}} of {{street}}: {{link}}\r\n");
    template("code.cy.txt", "Subject: Eich côd\n\n{{closes}} {{code}}\n");
    String name = "Zoë, {{code}}\r\nBcc: x@example.org\r\n.\r\n=?utf-8?q?x?=";
    rows.set(0, row(0, name, "+tag@example.org", "xx"));
    rows.set(1, row(1, "'=Al", "al@bücher.example", "Cymraeg"));
    rows.set(2, row(2, "Cy", "cy@example.org", "cy_GB"));
    send();
    assertEquals(MEMBERS, inbox.size());
    MimeMessage odd = only("+tag@example.org");
    assertNull(odd.getHeader("Bcc"));
    assertEquals("For Zoë, {{code}}  Bcc: x@example.org  .  = ?utf-8?q?x?=", odd.getSubject());
    assertTrue(odd.getContent().toString().startsWith(name + " of 1 Mill Lane: https:"));
    MimeMessage welsh = only("al@xn--bcher-kva.example");
    assertEquals("=Al", ((InternetAddress) welsh.getAllRecipients()[0]).getPersonal());
    assertTrue(welsh.getContent().toString().startsWith("Dydd "));
    assertEquals("Eich côd", only("cy@example.org").getSubject());
  }

  @Test
  void aTrialHoldsNoCodeAndReachesNoMember() throws Exception {
    assertEquals(1, mailing(Kind.CODE, 1e6, 1, Resend.NONE).trial("me@example.org"));
    assertEquals(1, inbox.size());
    assertFalse(only("me@example.org").getContent().toString().contains(codes.getFirst()));
  }

  @Test
  void aFailedReminderGetsAdviceThatNeedsNoFileOfCodes() throws Exception {
    plans.put("m1@example.org", "unknown user");
    String report = run(mailing(Kind.REMINDER, 1e6, 1, Resend.NONE));
    assertHolds("make a new list with `quorate roll waiting`", report);
    assertFalse(report.contains("mail letters") || report.contains("--codes"), report);
  }

  @Test
  void eachRoundOfRemindersGoesOnceAndNoFasterThanTheRate() throws Exception {
    long start = System.nanoTime();
    run(mailing(Kind.REMINDER, 40, 1, Resend.NONE));
    assertTrue(System.nanoTime() - start >= (MEMBERS - 1) * 25_000_000L);
    run(mailing(Kind.REMINDER, 1e6, 1, Resend.NONE));
    assertEquals(MEMBERS, inbox.size());
    run(mailing(Kind.REMINDER, 1e6, 2, Resend.NONE));
    assertEquals(2 * MEMBERS, inbox.size());
  }

  @ParameterizedTest
  @CsvSource({
    "Subject: a~{{link}} {{nmae}}, asks for \"nmae\"",
    "Subject: {{code}}~{{link}}, in its subject",
    "Subject: a~Hello, neither",
    "Subject: a~{{link}} {{name}, without its partner",
    "Hello {{link}}, first line"
  })
  void aFaultyTemplateSendsNothing(String text, String complaint) throws IOException {
    template("en.txt", text.replace('~', '\n'));
    assertRefused(complaint);
  }

  @Test
  void aWrongCodeOrPasswordOrADamagedLogSendsNothing() throws IOException {
    password = "wrong";
    assertRefused("refused the login");
    Files.writeString(dir.resolve("sent"), "SENT 1\nSENT 2\n", StandardOpenOption.APPEND);
    assertRefused("is damaged");
    rows.set(29, rows.get(29).replace(codes.get(29), "00000" + "-00000".repeat(7)));
    assertRefused("line 31: \"129\" has a code that is not of this election");
  }

  @Test
  void aServerByAnyOtherAddressIsReachedThereAndMustOfferTls() throws IOException {
    server.stop();
    host = "127.0.0.2";
    server = SMTPServer.port(0).bindAddress(InetAddress.getByName(host)).hostName("other").build();
    server.start();
    assertRefused("STARTTLS is required");
  }

  private void assertRefused(String complaint) {
    String message = assertThrows(Exception.class, this::send).getMessage();
    assertTrue(message.contains(complaint), message);
    assertEquals(List.of(), inbox);
  }

  @Test
  void idsThatLoseTheirZerosBringNobodyASecondMessage() throws IOException {
    rows.replaceAll(row -> "00" + row);
    send();
    run(mailing(Kind.REMINDER, 1e6, 1, Resend.NONE));
    rows.replaceAll(row -> row.substring(2));
    assertHolds("0 sent, 30 sent before", send());
    assertHolds("0 sent, 30 sent before", run(mailing(Kind.REMINDER, 1e6, 1, Resend.NONE)));
  }

  @Test
  void aLogOfVersion1StillHoldsAlthoughTheIdsHaveLostTheirZeros() throws IOException {
    StringBuilder log = new StringBuilder("quorate-sent-log/1\n");
    for (int i = 0; i < 10; i++) {
      String id = (i < 5 ? "00" : "") + (100 + i);
      var key = SentLog.key(manifest.idHex(), "CODE 1", id, "m" + i + "@example.org", codes.get(i));
      log.append("UNKNOWN " + key + "\n").append(i == 0 ? "" : "SENT " + key + "\n");
    }
    Files.writeString(dir.resolve("sent"), log);
    assertHolds("20 sent, 9 sent before, 1 failed", send());
    assertHolds("0 sent, 29 sent before, 1 failed", send());
  }

  @Test
  void aCodeGoesAgainWithANewMessageIdAndRepliesGoToTheDesk() throws Exception {
    send();
    only.add("0107");
    assertHolds("1 sent, 0 sent before", run(mailing(Kind.CODE, 1e6, 1, Resend.ALL)));
    assertHolds("0 sent, 1 sent before", send());
    Set<String> ids = new HashSet<>();
    for (Mail mail : inbox) {
      ids.add(mail.message.getMessageID());
    }
    assertEquals(MEMBERS + 1, ids.size());
    assertEquals("m7@example.org", inbox.getLast().to);
    InternetAddress desk = (InternetAddress) inbox.getLast().message.getReplyTo()[0];
    assertEquals("Désk help@example.org", desk.getPersonal() + " " + desk.getAddress());
  }

  @Test
  void aRunForSomeKeepsTheOthersInTheListOfFailures() throws IOException {
    plans.putAll(Map.of("m3@example.org", "unknown user", "m4@example.org", "unknown user"));
    rows.set(1, row(1, "Al", "", ""));
    send();
    only.add("103");
    assertHolds("still lists 2 from earlier runs", send());
    String failed = Files.readString(dir.resolve("failed.csv"));
    assertHolds("550 no such user", failed);
    assertTrue(failed.contains("\"101\"") && !failed.contains("\"103\""), failed);
  }

  @Test
  void anIdThatNamesNobodySendsNothing() {
    only.addAll(List.of("103", "999"));
    assertRefused("\"999\" is not in");
  }

  @Test
  void aCodeThatCannotVoteIsNotSent() throws IOException {
    voting.revoked().set(2);
    voting.voted().set(3);
    String report = send();
    assertHolds("replaced or revoked: 1 (\"102\")", report);
    assertHolds("has voted: 1 (\"103\")", report);
    assertEquals(MEMBERS - 2, inbox.size());
    assertTrue(inbox.stream().noneMatch(mail -> mail.to.matches("m[23]@.*")));
  }

  @Test
  void aReminderLeadsToThePageThatTheCodesDid() throws IOException {
    rows.replaceAll(row -> row.replace("/#", "/?lang=cy#"));
    send();
    headings = "member_id,name,email";
    rows.replaceAll(row -> row.replaceFirst("(@example.org).*", "$1"));
    MailMerge merge =
        unchecked(new Messages(manifest.definition(), List.of(), Kind.REMINDER, templates, ""));
    assertHolds(
        "--site",
        assertThrows(IllegalArgumentException.class, () -> merge.check(Progress.NONE))
            .getMessage());
    merge.useSite(URI.create(SentLog.siteIn(dir.resolve("sent")).orElseThrow()));
    merge.check(Progress.NONE);
    assertHolds("\nhttps://vote.example.org/\n", merge.samples().getFirst().body());
  }

  @Test
  void aRunSaysWhenItWillEndAndWhetherThatIsTooLate() throws IOException {
    send();
    assertHolds("30 to send. At this --rate that takes 1 s", said.getFirst());
    Instant now = Instant.parse("2030-05-14T09:00:00Z");
    var state = new VotingState(now.plusSeconds(3600), false, voting.revoked(), voting.voted());
    assertFalse(Forecast.of(36_000, 10, now, state, manifest.definition()).contains("warning"));
    String late = Forecast.of(54_000, 10, now, state, manifest.definition());
    assertHolds("1 h 30 min, and ends at Tue 14 May 2030 10:30:00 UTC", late);
    assertHolds("about 18,000 unsent. Sending all in time takes a --rate well above 15.0", late);
  }
}
