package org.quorate.organiser.mail;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.zxing.common.BitMatrix;
import com.google.zxing.qrcode.decoder.Decoder;
import jakarta.mail.MessagingException;
import jakarta.mail.internet.InternetAddress;
import jakarta.mail.internet.MimeMessage;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.quorate.election.Progress;
import org.quorate.lab.fixture.LocalElection;
import org.quorate.organiser.MemberList;
import org.quorate.organiser.mail.MailMerge.Kind;
import org.quorate.protocol.Credential;
import org.quorate.protocol.Manifest;
import org.subethamail.smtp.MessageContext;
import org.subethamail.smtp.MessageHandler;
import org.subethamail.smtp.RejectException;
import org.subethamail.smtp.auth.EasyAuthenticationHandlerFactory;
import org.subethamail.smtp.auth.LoginFailedException;
import org.subethamail.smtp.server.SMTPServer;
import org.subethamail.smtp.server.Session;

/** Sends to SubEtha, an SMTP server that shares no code with the client. */
@Timeout(120)
class MailingTest {
  private static final int MEMBERS = 30;
  private static Manifest manifest;
  private static List<String> codes;

  private record Mail(String to, MimeMessage message) {}

  @TempDir Path dir;
  private SMTPServer server;
  private Mailing mailing;
  private String host = "127.0.0.1";
  private String password = "right";
  private final List<Mail> inbox = new CopyOnWriteArrayList<>();
  private final List<String> rows = new ArrayList<>();
  private final List<Path> templates = new ArrayList<>();

  /** What the server does, once, with a message for an address. */
  private final Map<String, String> plans = new ConcurrentHashMap<>();

  @BeforeAll
  static void makeElection(@TempDir Path made) throws IOException {
    manifest = LocalElection.offline(2, 4).members(MEMBERS).create(made).folder().manifest();
    codes =
        Credential.generate(manifest.definition(), 0, MEMBERS).stream()
            .map(c -> c.code(manifest))
            .toList();
  }

  @BeforeEach
  void start() {
    IntStream.range(0, MEMBERS)
        .forEach(i -> rows.add(row(i, "Member " + i, "m" + i + "@example.org", "")));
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

  private static String row(int i, String name, String email, String language) {
    return "%d,\"%s\",%s,%s,https://vote.example.org/#%4$s,%s,1 Mill Lane\n"
        .formatted(100 + i, name, email, codes.get(i), language);
  }

  private MailMerge merge(Kind kind) throws IOException {
    Path file =
        Files.writeString(
            dir.resolve("codes.csv"),
            "member_id,name,email,code,link,Language,Street\n" + String.join("", rows));
    MailMerge merge =
        new MailMerge(
            MemberList.of(file), manifest, manifest.definition().closes(), kind, templates);
    merge.check(Progress.NONE);
    return merge;
  }

  private Mailing mailing(Kind kind, double rate, int round, boolean resend) throws IOException {
    URI address = URI.create("smtp://" + host + ":" + server.getPortAllocated());
    mailing =
        new Mailing(
            merge(kind),
            new MailServer(address, "Our Society <vote@example.org>", "vote", password),
            new Mailing.Settings(rate, 3, round, resend, Duration.ofMillis(1)));
    return mailing;
  }

  private String run(Mailing run) throws IOException {
    return run.send(dir.resolve("sent"), Progress.NONE).write(dir.resolve("failed.csv"));
  }

  private String send() throws IOException {
    return run(mailing(Kind.CODE, 1e6, 1, false));
  }

  private MimeMessage only(String to) {
    List<Mail> found = inbox.stream().filter(mail -> mail.to.equals(to)).toList();
    assertEquals(1, found.size(), to);
    return found.getFirst().message;
  }

  private void template(String name, String text) throws IOException {
    templates.add(Files.writeString(dir.resolve(name), text));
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
        run(mailing(Kind.CODE, 1e6, 1, true)).startsWith("1 sent, 29 sent before, 0 failed"));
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
    assertEquals(1, mailing(Kind.CODE, 1e6, 1, false).trial("me@example.org"));
    assertEquals(1, inbox.size());
    assertFalse(only("me@example.org").getContent().toString().contains(codes.getFirst()));
  }

  @Test
  void eachRoundOfRemindersGoesOnceAndNoFasterThanTheRate() throws Exception {
    long start = System.nanoTime();
    run(mailing(Kind.REMINDER, 40, 1, false));
    assertTrue(System.nanoTime() - start >= (MEMBERS - 1) * 25_000_000L);
    run(mailing(Kind.REMINDER, 1e6, 1, false));
    assertEquals(MEMBERS, inbox.size());
    run(mailing(Kind.REMINDER, 1e6, 2, false));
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
  void aMemberWithoutAnAddressGetsALetterWhoseQrCodeIsHerLink() throws Exception {
    rows.set(4, row(4, "<b>Di", "none", ""));
    assertEquals(
        1, Letters.write(merge(Kind.LETTER), false, dir.resolve("letters"), Progress.NONE));
    String html = Files.readString(dir.resolve("letters/letters-0001.html"));
    assertTrue(html.contains(">&lt;b&gt;Di\n1 Mill Lane</address>"), html);
    BitMatrix squares =
        new BitMatrix(
            Integer.parseInt(html.replaceFirst("(?s).*viewBox=\"-4 -4 (\\d+).*", "$1")) - 8);
    Pattern.compile("M(\\d+) (\\d+)\\.5H(\\d+)")
        .matcher(html)
        .results()
        .forEach(
            run -> {
              int x = Integer.parseInt(run.group(1));
              squares.setRegion(
                  x, Integer.parseInt(run.group(2)), Integer.parseInt(run.group(3)) - x, 1);
            });
    assertEquals(
        "https://vote.example.org/#" + codes.get(4), new Decoder().decode(squares).getText());
  }
}
