package org.quorate.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.quorate.cli.SmallElection.SITE;
import static org.quorate.cli.SmallElection.assertHolds;
import static org.quorate.cli.SmallElection.codesIn;

import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.quorate.net.HttpNetwork;
import org.quorate.net.Network;
import org.quorate.registrar.MemberRow;
import org.quorate.registrar.RegisterSession;
import org.quorate.registrar.changes.Corrector;
import org.subethamail.smtp.server.SMTPServer;

/** Only the register holds addresses, so the help desk never goes back to an old one. */
@Timeout(240)
class CorrectedAddressTest extends DeskFixture {
  private static final String LIST =
      """
      id,name,email,Flat,Address,Town,Postcode
      1,Al,a@x.org,,1 Ash Rd,Leeds,LS1
      2,Bo,,2,11 Oak Rd,Leeds,LS1
      3,Cy,,,3 Elm Rd,Leeds,01234
      4,Di,d@x.org,,4 Fir Rd,Leeds,LS1
      +5,=Ed,e@x.org,,5 Yew Rd,Leeds,LS1
      """;

  private final List<String> recipients = new CopyOnWriteArrayList<>();

  private final Map<String, List<String>> codesTo = new ConcurrentHashMap<>();

  private volatile Runnable onMail = () -> {};

  /** The mailer looks for the register under this name, beside the file of codes. */
  @Override
  Path secret(int registrar) {
    return registrar == 1 ? dir.resolve("roll.secret") : super.secret(registrar);
  }

  private String mail(int status, Path codes) {
    return post(status, "send", codes);
  }

  private String post(int status, Object... words) {
    SMTPServer relay =
        SMTPServer.port(0)
            .bindAddress(InetAddress.getLoopbackAddress())
            .messageHandler(
                (_, _, to, text) -> {
                  recipients.add(to);
                  onMail.run();
                  codesTo.put(to, codesIn(new String(text, UTF_8).replace('#', ' ')));
                })
            .build();
    relay.start();
    try {
      String smtp = "--smtp=smtp://127.0.0.1:" + relay.getPortAllocated();
      return small.command(
          status,
          with(new Object[] {smtp, "--from=vote@example.org", "--rate=1000"}, with(words, "mail")));
    } finally {
      relay.stop();
    }
  }

  private String letters(int status, Path codes) {
    return small.command(status, "mail", "letters", codes, "--out", codes + ".letters");
  }

  private Path edited(String wrong, String right) throws IOException {
    return file(Files.readString(dir.resolve("codes-1")).replace(wrong, right));
  }

  /** B2041. */
  @Test
  void aMemberWhoWasSentNoCodeGetsNoReminder() throws Exception {
    open(1, 10, LIST);
    Path codes = dir.resolve("codes-1");
    mail(0, codes);
    roll(0, 1, "correct", "4", "--email=di@x.org", "--codes", codes);
    Path waiting = file(roll(0, 1, "waiting"));
    recipients.clear();
    assertHolds("present address: 3 (\"2\", \"3\", \"4\")", post(0, "remind", waiting));
    assertEquals(Set.of("a@x.org", "e@x.org"), Set.copyOf(recipients));
    assertHolds("For another, give --round 2", post(0, "remind", waiting));
    small.command(0, "mail", "letters", codes, "--member=4", "--out", dir.resolve("letters"));
    recipients.clear();
    post(0, "remind", waiting);
    assertEquals(List.of("di@x.org"), recipients);
  }

  @Test
  void anEditedRowIsRefusedUntilTheRegisterHasItsAddress() throws Exception {
    open(1, 10, LIST);
    assertHolds("roll correct", mail(1, edited("a@x.org", "")));
    assertHolds("line 3", letters(1, edited("11 Oak", "9 New")));
    assertHolds("line 3", letters(1, edited("2\",\"11 Oak", "11\",\"2 Oak")));
    letters(0, edited("\"01234", "\"1234"));
    letters(0, edited("a@x.org", "A@X.org"));
    Path codes = edited("a@x.org", "a@y.org");
    assertHolds("line 2", mail(1, codes));
    assertEquals(List.of(), recipients);

    String before = Files.readString(codes);
    roll(0, 1, "correct", "1", "--email=a@y.org", "--codes", codes);
    assertEquals(before.lines().skip(2).toList(), Files.readString(codes).lines().skip(2).toList());
    mail(0, codes);
    assertEquals(Set.of("a@y.org", "d@x.org", "e@x.org"), Set.copyOf(recipients));
    assertEquals(firstCode(0), codesIn(Files.readString(codes)).getFirst());
    small.vote(0, firstCode(0));
  }

  @Test
  void anEarlierReleasesFileIsMailedOnlyOnceItAgreesWithTheRegister() throws Exception {
    open(1, 10, LIST);
    String issued = Files.readString(dir.resolve("codes-1"));
    String old = issued.replaceAll(",\"\\w+\"\r\n", "\r\n");
    Path unedited = file(old);
    roll(0, 1, "correct", "--codes", unedited);
    assertEquals(issued, Files.readString(unedited));

    Path codes = file(old.replace("a@x.org", "a@y.org").replace("11 Oak", "9 New"));
    assertHolds("roll correct --codes", mail(1, codes));
    assertHolds("roll correct --codes", letters(1, codes));
    roll(0, 1, "correct", "--codes", codes);
    assertHolds("line 2", mail(1, codes));
    assertEquals(List.of(), recipients);
    roll(0, 1, "correct", "1", "--email=a@y.org", "--codes", codes);
    mail(0, codes);
    assertHolds("line 3", letters(1, codes));

    Path outdated = file(old);
    roll(0, 1, "correct", "--codes", outdated);
    assertHolds("line 2", mail(1, outdated));
  }

  @Test
  void everythingAfterACorrectionGoesByIt() throws Exception {
    open(1, 10, LIST);
    Path codes = dir.resolve("codes-1");
    Path old = Files.copy(codes, dir.resolve("old"));
    Path moves = file("member_id,email,Address,Town,Postcode\n1,a@y.org,,,\n2,,7 New Rd,York,Y1\n");
    roll(0, 1, "correct", "--list", moves, "--codes", codes);
    letters(0, codes);
    assertHolds("\"\",\"7 New Rd\",\"York\"", Files.readString(codes));
    assertHolds("a@y.org", roll(0, 1, "waiting"));
    assertHolds("\"1\"", roll(0, 1, "lookup", "a@y.org"));
    assertHolds("no member", roll(1, 1, "lookup", "a@x.org"));
    assertHolds("\"2\"", roll(0, 1, "lookup", "bo york"));
    refused("the member \"1\"", "add", "250", "--name=Al", "--email=A@y.org", SITE);
    refused("the member \"2\"", "add", "250", "--name=Bo", "--column=Address=7 New Rd", SITE);

    Path out = dir.resolve("new.csv");
    refused("another address than the roll", "replace", "--list", old, SITE, "--out", out);
    roll(0, 1, "replace", "1", SITE, "--out", out);
    mail(0, out);
    assertEquals(List.of("a@y.org"), recipients);
    refused("does not hold the present code", "correct", "1", "--email=a@z.org", "--codes", codes);
    roll(0, 1, "correct", "1", "--email=none", "--codes", out);
    assertHolds(": 1.", letters(0, out));
  }

  @Test
  void aReminderCarriesHerGoodCodeOnlyToTheAddressThatItWasIssuedFor() throws Exception {
    open(1, 10, "");
    Path fresh = dir.resolve("new.csv");
    roll(0, 1, "replace", "02", SITE, "--out", fresh);
    roll(0, 1, "replace", "03", SITE);
    roll(0, 1, "correct", "04", "--email=di@example.net");
    small.vote(0, firstCode(4));
    Object[] remind = {
      "remind",
      file(roll(0, 1, "waiting")),
      SITE,
      "--codes",
      fresh,
      "--codes",
      dir.resolve("codes-1")
    };
    post(0, with(new Object[] {"--trial=me@example.org"}, remind));
    post(0, remind);
    assertEquals(
        Map.of(
            "me@example.org", List.of(),
            "ada@example.org", List.of(firstCode(0)),
            "bo@example.org", codesIn(Files.readString(fresh)),
            "cy@example.org", List.of(),
            "di@example.net", List.of()),
        codesTo);
  }

  @Test
  void noCodeGoesToAnAddressThatWasCorrectedInTheRegisterAlone() throws Exception {
    open(1, 10, LIST);
    Path codes = dir.resolve("codes-1");
    Path waiting = file(roll(0, 1, "waiting"));
    Path moves = file("member_id,email,Address,Town,Postcode\n1,a@y.org,,,\n4,,7 New Rd,York,Y1\n");
    roll(0, 1, "correct", "--list", moves);

    post(1, "remind", waiting, SITE, "--codes", codes);
    assertEquals(Set.of("d@x.org", "e@x.org"), codesTo.keySet());
    assertEquals(List.of(firstCode(3)), codesTo.get("d@x.org"));
    recipients.clear();
    assertHolds("\"1\": her address has been corrected", mail(1, codes));
    post(1, "remind", codes, "--round=2");
    assertEquals(Set.of("d@x.org", "e@x.org"), Set.copyOf(recipients));

    roll(0, 1, "correct", "--codes", codes);
    assertHolds("1 sent, 2 sent before", mail(0, codes));
    assertEquals("a@y.org", recipients.getLast());
  }

  @Test
  void noLetterGoesToAStreetThatWasCorrectedInTheRegisterAlone() throws Exception {
    open(1, 10, LIST);
    Path codes = dir.resolve("codes-1");
    roll(0, 1, "correct", "2", "--column=Address=7 New Rd");
    assertHolds("line 3", letters(1, codes));
    roll(0, 1, "correct", "--codes", codes);
    letters(0, codes);
    assertHolds("7 New Rd", Files.readString(dir.resolve("codes-1.letters/letters-0001.html")));
  }

  @Test
  void aCorrectionDuringAMailingCounts() throws Exception {
    open(1, 10, LIST);
    try (Network network = HttpNetwork.client(1)) {
      var desk =
          new Corrector(
              RegisterSession.of(small.election, secret(1), network, Duration.ZERO, _ -> {}), null);
      onMail = () -> assertDoesNotThrow(() -> desk.run(MemberRow.named("4", "", "d@y.org")));
      post(1, "send", dir.resolve("codes-1"), "--connections=1");
    }
    assertEquals(List.of("a@x.org", "e@x.org"), recipients);
  }

  @Test
  void withoutTheRegisterCodesGoOutOnlyIfSheSaysSo() throws Exception {
    open(1, 10, LIST);
    Path codes = dir.resolve("codes-1");
    Path elsewhere = Files.move(secret(1), dir.resolve("elsewhere"));
    assertHolds("--secret", mail(1, codes));
    assertEquals(List.of(), recipients);
    post(0, "send", codes, "--member=1", "--secret", elsewhere);
    post(0, "send", codes, "--member=4", "--ignore-corrections");
    assertEquals(List.of("a@x.org", "d@x.org"), recipients);
  }

  @Test
  void aFailureIsShownBeforeTheMembersWhoNeedALetter() throws Exception {
    StringBuilder list = new StringBuilder("id,name,email\n");
    for (int id = 1; id <= 4; id++) {
      list.append(id).append(",Member ").append(id).append(",\n");
    }
    open(1, 10, list + "5,Ed,e@x.org\n");
    roll(0, 1, "correct", "5", "--email=e@y.org");
    assertHolds("no usable address.\n  \"5\": her address", mail(1, dir.resolve("codes-1")));
  }

  @Test
  void aCorrectionCountsForAChangeThatIsUnderWay() throws Exception {
    open(2, 10, "");
    Object[] replace = {"replace", "01", SITE, "--request", dir.resolve("request")};
    Object[] toFile = with(new Object[] {"--out", dir.resolve("new.csv")}, replace);
    roll(3, 1, toFile);
    roll(0, 1, "correct", "01", "--email=ada@example.net");
    roll(0, 2, replace);
    roll(0, 1, toFile);
    assertHolds("ada@example.net", Files.readString(dir.resolve("new.csv")));
  }
}
