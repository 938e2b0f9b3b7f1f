package org.quorate.mail;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.quorate.registrar.OpenRoll.assertRefused;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.mail.Mailing.Resend;
import org.quorate.mail.Messages.Kind;
import org.quorate.registrar.MemberRow;
import org.quorate.registrar.OpenRoll;

/** A real mail server, with STARTTLS and a login. The sender's address picks its fault. */
@Timeout(120)
class PostfixTest extends MailFixture {
  /** Postfix holds back what it has against the sender until a recipient is named. */
  private static final String RULES =
      """
      smtpd_sender_restrictions = check_sender_access inline:{
        {lost@example.org = 450 4.1.8 Domain not found},
        {unknown@example.org = 550 5.1.1 User unknown},
        {full@example.org = 552 5.2.2 Mailbox full} }
      smtpd_recipient_restrictions = check_recipient_access inline:{
        {gone@example.net = 550 5.1.1 User unknown},
        {full@example.net = 452 4.2.2 Mailbox full} }
      smtpd_end_of_data_restrictions = check_sender_access inline:{
        {spent@example.org = 554 5.2.2 Quota exceeded} }
      """;

  private static final MemberRow HER = MemberRow.named("1", "Ada", "ada@example.net");
  private static Postfix postfix;

  private String password = Postfix.PASSWORD;

  @BeforeAll
  static void start(@TempDir Path own) throws Exception {
    postfix = new Postfix(own, RULES);
  }

  @AfterAll
  static void stop() throws Exception {
    if (postfix != null) {
      postfix.stop();
    }
  }

  private MailServer server(String scheme, int port, String from, Duration greeting)
      throws IOException {
    Path file = Files.writeString(dir.resolve("password"), password);
    return new MailServer(
        URI.create(scheme + "://127.0.0.1:" + port),
        from + "@example.org",
        null,
        new MailServer.Login(Postfix.USER, file, false),
        greeting);
  }

  private MailServer server(String from) throws IOException {
    return server("smtp", postfix.port, from, Duration.ofMinutes(1));
  }

  private Mailing mailing(MailServer server, Duration patience) throws IOException {
    return new Mailing(merge(Kind.CODE), server, settings(1e6, 1, Resend.NONE, patience));
  }

  private SingleMails desk(String from) throws IOException {
    var messages = new Messages(manifest.definition(), List.of(), Kind.CODE, List.of(), "");
    return new SingleMails(server(from), messages, OpenRoll.SITE, List.of());
  }

  @Test
  void everyGoodAddressGetsOneMessageAndTheBadOnesAreNamed() throws IOException {
    rows.set(3, row(3, "Gone", "gone@example.net", ""));
    rows.set(4, row(4, "Full", "full@example.net", ""));
    String report = run(mailing(server("vote"), Duration.ofMinutes(1)));
    assertHolds("28 sent, 0 sent before, 2 failed", report);
    assertHolds("Where an address is wrong", report);
    postfix.awaitLines(28, "from=<vote@example.org>, size=");
  }

  /** B2071. */
  @ParameterizedTest
  @ValueSource(strings = {"lost", "unknown", "full", "spent"})
  void theSendersFaultStopsAMailingAndBlamesNoMember(String from) throws IOException {
    String report = run(mailing(server(from), Duration.ZERO));
    assertHolds("Stopped with", report);
    assertFalse(report.contains("Where an address is wrong"), report);
  }

  /** B2070. */
  @ParameterizedTest
  @ValueSource(strings = {"lost", "unknown", "full", "spent"})
  void theSendersFaultIsNeverHerMailbox(String from) throws IOException {
    SingleMails desk = desk(from);
    for (boolean mustArrive : List.of(true, false)) {
      assertRefused("MAIL_DOWN", () -> desk.tell(HER, Locale.ENGLISH, "Hello", "", mustArrive));
    }
  }

  @Test
  void herOwnMailboxIsKnownByTheAnswerToHerAddress() throws IOException {
    SingleMails desk = desk("desk");
    assertTrue(desk.tell(HER, Locale.ENGLISH, "Hello", "", true));
    for (String address : List.of("gone@example.net", "full@example.net")) {
      assertFalse(desk.tell(MemberRow.named("2", "", address), Locale.ENGLISH, "Hello", "", true));
    }
  }

  @Test
  void aWrongPasswordIsCalledSo() throws IOException {
    assertEquals(1, mailing(server("trial"), Duration.ZERO).trial("ada@example.net"));
    password = "apple";
    Mailing mailing = mailing(server("trial"), Duration.ZERO);
    assertHolds(
        "refused the login",
        assertThrows(IllegalStateException.class, () -> mailing.trial("ada@example.net"))
            .getMessage());
  }

  /** B2072. */
  @Test
  void aPortOfTheOtherKindIsCalledSo() throws IOException {
    assertHolds(
        "smtps://127.0.0.1:" + postfix.tlsPort,
        failureOf(server("smtp", postfix.tlsPort, "trial", Duration.ofSeconds(1))));
    assertHolds(
        "smtp://127.0.0.1:" + postfix.port,
        failureOf(server("smtps", postfix.port, "trial", Duration.ofMinutes(1))));
  }

  private String failureOf(MailServer server) throws IOException {
    Mailing mailing = mailing(server, Duration.ZERO);
    return assertThrows(IOException.class, () -> mailing.trial("ada@example.net")).getMessage();
  }
}
