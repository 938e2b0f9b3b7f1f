package org.quorate.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.quorate.cli.SmallElection.assertHolds;
import static org.quorate.cli.SmallElection.codesIn;

import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.quorate.base.testing.Eventually;
import org.quorate.boardclient.reading.CredentialStates;
import org.quorate.election.ElectionFolder;
import org.quorate.lab.fixture.Cli;
import org.quorate.lab.fixture.PortBlock;
import org.quorate.protocol.roll.Credential;

/** The desk's pages, for staff and for members. */
@Timeout(300)
class DeskPagesTest extends ServedDeskFixture {
  @BeforeEach
  void openTheUsualElection() throws Exception {
    openWithStaff("");
  }

  private Credential credential(String code) throws IOException {
    return Credential.parse(ElectionFolder.readManifest(small.election), code);
  }

  @Test
  void clerksHandleALostCodeANewAddressAndALateMember() throws Exception {
    small.vote(0, firstCode(4));
    start();
    DeskVisitor carl = as("carl");
    DeskVisitor olive = as("olive");
    assertHolds("/member?id=01", carl.post("/", "q", "ADA"));
    assertFalse(carl.at.toString().contains("ADA"));
    assertHolds("/member?id=01", carl.get(carl.at.toString()));
    carl.get("/member?id=01");
    assertHolds("has been sent", carl.post("/new-code"));
    assertEquals(List.of(), codesIn(carl.page));
    String adas = mailedCode("ada@example.org");
    small.vote(5, firstCode(0));

    carl.get("/member?id=02");
    assertHolds("Give one e-mail", carl.post("/correct", "email", "Bo <bo@example.net>"));
    assertHolds("second person", carl.post("/correct", "email", "bo@example.net"));
    carl.post("/new-code");
    mailedCode("bo@example.org");
    carl.get("/approvals");
    assertHolds("someone else must approve", carl.post("/approve"));
    olive.get("/approvals");
    deferring = true;
    assertHolds("nothing was changed", olive.post("/approve"));
    assertHolds("bo@example.org", roll(0, 1, "lookup", "02"));
    carl.get("/member?id=03");
    assertHolds("nothing was changed", carl.post("/new-code"));
    takesNoticesAnyway = true;
    carl.get("/member?id=03");
    assertHolds("may not have gone out", carl.post("/new-code"));
    deferring = false;
    // The desk sends the code that was not taken, with no clerk.
    mailedCode("cy@example.org");
    olive.get("/approvals");
    assertHolds("are corrected", olive.post("/approve"));
    Mail warning = mails.take();
    assertEquals("bo@example.org", warning.to());
    assertHolds("being changed", warning.text());
    olive.post("/new-code");
    small.vote(0, mailedCode("bo@example.net"));

    carl.get("/add");
    assertHolds(
        "another person", carl.post("/add", "id", "77", "name", "Di", "email", "di@example.org"));
    assertHolds("&lt;b&gt;Flo", carl.post("/add", "name", "<b>Flo", "email", "flo@example.org"));
    olive.get("/approvals");
    carl.post("/decline");
    carl.get("/add");
    carl.post("/add", "id", "77", "name", "Flo", "email", "flo@example.net");
    assertHolds("has changed", olive.post("/approve"));
    olive.get("/approvals");
    olive.post("/approve");
    small.vote(0, mailedCode("flo@example.net"));

    carl.get("/member?id=05");
    assertHolds("that ballot stands", carl.post("/new-code"));
    roll(0, 1, "revoke", "04");
    // The desk may have last looked while the command's change was under way.
    Eventually.says("Taken off", () -> carl.get("/member?id=04"));
    assertHolds("<td>(command)<td>Taken off the roll<td>04<td>Done", olive.get("/log"));
    roll(1, 1, "revoke", "05");
    assertHolds("<td>Taken off the roll<td>05<td>Failed", olive.get("/log"));
    roll(
        0,
        1,
        "correct",
        "--list",
        Files.writeString(dir.resolve("new.csv"), "member_id,email\n05,ed@example.net\n"));
    assertHolds("<td>Correct the details<td>05<td>Done", olive.get("/log"));
    await(olive, "/overview", "<td>3<td>5<td>");
    assertHolds("<td>carl<td>Approve a correction<td>02<td>Failed", olive.get("/log?q=02"));
    assertFalse(
        Files.readString(secret(1), ISO_8859_1)
            .contains(HexFormat.of().formatHex(credential(adas).secret())));
    assertEquals(List.of(), List.copyOf(mails));
  }

  @Test
  void nobodyGoesBeyondHerRole() throws Exception {
    assertHolds("--certificate", Cli.run(1, serve("--listen=0.0.0.0:0")));
    start();
    DeskVisitor stranger = new DeskVisitor(address);
    for (String path : List.of("/member?id=01", "/approvals", "/add", "/log", "/overview")) {
      assertFalse(stranger.get(path).contains("ada"));
      assertEquals(403, stranger.status);
    }
    DeskVisitor carl = as("carl");
    for (String path : List.of("/log", "/overview", "/control")) {
      carl.get(path);
      assertEquals(404, carl.status);
    }
    carl.get("/member?id=01");
    stranger.fields.putAll(carl.fields);
    assertHolds("Nothing was done", stranger.post("/new-code"));
    assertHolds("Nothing was done", carl.post("/new-code", "token", ""));
    carl.get("/member?id=01");
    carl.origin = "https://elsewhere.example";
    assertHolds("another site", carl.post("/new-code"));
    assertHolds("over 64 KiB", as("carl").post("/", "q", "x".repeat(66_000)));
    try (Socket socket = new Socket(address.getHost(), address.getPort())) {
      socket
          .getOutputStream()
          .write("GET / HTTP/1.0\r\nHost: elsewhere.example\r\n\r\n".getBytes(UTF_8));
      assertHolds(" 421", new String(socket.getInputStream().readAllBytes(), UTF_8));
    }
    assertEquals(0, small.states().revoked().cardinality());

    addStaff("carl", "--limit=1");
    carl.get("/member?id=01");
    assertEquals(403, carl.status);
    carl = as("carl");
    carl.get("/member?id=01");
    assertHolds("has been sent", carl.post("/new-code"));
    assertHolds("your limit", carl.post("/new-code"));
    assertHolds("Chwilio", carl.get("/?lang=cy"));
    Cli.run(0, "desk", "remove", "carl", "--secret", secret(1));
    carl.get("/member?id=01");
    assertEquals(403, carl.status);

    for (int guess = 0; guess < 10; guess++) {
      assertEquals(403, stranger.signIn("olive", "guess" + guess).status);
    }
    assertEquals(403, as("olive").status);
  }

  @Test
  void aMemberHelpsHerselfAndNobodyCanCancelHerCode() throws Exception {
    try (PortBlock ports = PortBlock.reserve()) {
      String listen = ports.nextAddress();
      small.vote(0, firstCode(4));
      start("--members-url", "http://" + listen);
      DeskVisitor member = new DeskVisitor(URI.create("http://" + listen + "/"));
      String answer = member.post("/", "who", "nobody@example.org");
      assertEquals(answer, member.post("/", "who", "Bo"));
      await(as("carl"), "/member?id=05", "Has voted");
      assertEquals(answer, member.post("/", "who", "05"));
      assertEquals(answer, member.post("/", "who", "Ada@example.org"));
      Mail mail = mails.take();
      assertEquals("ada@example.org", mail.to());
      String link = mail.text().substring(mail.text().indexOf("/confirm")).strip();
      assertHolds("too old", member.get(link.replace("id=01", "id=02")));
      assertHolds("too old", member.get(link.replace("until=", "until=9")));
      member.get(link);
      assertEquals(0, small.states().revoked().cardinality());
      assertHolds("has been sent", member.post("/confirm"));
      small.vote(0, mailedCode("ada@example.org"));
      assertHolds("has been used", member.get(link));

      Instant hour = Instant.now().truncatedTo(ChronoUnit.HOURS);
      for (int tries = 4; tries <= 20; tries++) {
        member.post("/", "who", "2");
        assertEquals(tries < 20 ? 200 : 429, member.status);
      }
      requireNonNull(desk).destroy();
      desk.waitFor();
      // Three for the day, and one for each hour in which she asked.
      int links =
          Duration.between(hour, Instant.now()).toHours() == 0 ? 4 : Math.clamp(mails.size(), 4, 5);
      assertEquals(
          Collections.nCopies(links, "bo@example.org"), mails.stream().map(Mail::to).toList());
      assertEquals(1, small.states().revoked().cardinality());
    }
  }

  /** Starts npm's oidc-provider, at which any name signs in with any password. */
  private Process startProvider(String issuer, String members) throws Exception {
    Path folder = Files.createDirectory(dir.resolve("portal"));
    for (String file : List.of("package.json", "package-lock.json")) {
      Files.copy(Path.of("src/test/portal", file), folder.resolve(file));
    }
    Process npm =
        new ProcessBuilder("npm", "ci", "--no-audit", "--no-fund")
            .directory(folder.toFile())
            .redirectErrorStream(true)
            .start();
    String said = new String(npm.getInputStream().readAllBytes(), UTF_8);
    assertEquals(0, npm.waitFor(), said);
    String script =
        """
        import Provider from 'oidc-provider';
        const [issuer, back] = process.argv.slice(1);
        const clients = [{ client_id: 'desk', client_secret: 'for tests only', redirect_uris: [back] }];
        const { port, hostname } = new URL(issuer);
        new Provider(issuer, { clients, pkce: { required: () => true } })
          .listen(port, hostname, () => console.log('ready'));
        """;
    Process provider =
        new ProcessBuilder(
                "node", "--input-type=module", "-e", script, issuer, members + "/portal/back")
            .directory(folder.toFile())
            .redirectErrorStream(true)
            .start();
    assertTrue(provider.inputReader(UTF_8).lines().anyMatch("ready"::equals));
    return provider;
  }

  private static DeskVisitor atPortal(String members, String login) throws Exception {
    DeskVisitor member = new DeskVisitor(URI.create(members + "/"));
    member.get("/portal");
    member.post(member.at.toString(), "login", login, "password", "any");
    member.post(member.at.toString());
    return member;
  }

  @Test
  void aMemberSignsInAtThePortalAndLandsOnHerBallot() throws Exception {
    try (PortBlock ports = PortBlock.reserve()) {
      String listen = ports.nextAddress();
      String members = "http://" + listen;
      String issuer = "http://" + ports.nextAddress();
      Process provider = startProvider(issuer, members);
      try {
        start(
            "--members-listen=" + listen,
            "--members-url=" + members,
            "--portal=" + issuer,
            "--portal-client=desk",
            "--portal-secret-file=" + file("for tests only\n"),
            "--portal-claim=sub");
        assertHolds("not on the roll", atPortal(members, "1").page);
        DeskVisitor ada = atPortal(members, "01");
        assertHolds("Ada", ada.page);
        DeskVisitor other = new DeskVisitor(URI.create(members + "/"));
        other.get("/portal");
        assertHolds("did not work", other.get(ada.at.toString()));
        other.fields.putAll(ada.fields);
        assertHolds("did not work", other.post("/vote", "id", "02"));
        assertEquals(0, small.states().revoked().cardinality());

        String link = ada.post("/vote");
        assertEquals("https://vote.example.org/#" + mailedCode("ada@example.org"), link);
        small.vote(5, firstCode(0));
        small.vote(0, link);
        assertHolds("that ballot stands", atPortal(members, "01").post("/vote"));
        for (int codes = 1; codes <= 4; codes++) {
          assertHolds(
              codes <= 3 ? "vote.example.org/#" : "contact the help desk",
              atPortal(members, "02").post("/vote"));
        }
      } finally {
        provider.destroyForcibly();
      }
    }
  }

  @Test
  void aWaitingRequestIsNotOverwrittenNorApprovedOnceItsClerkHasGone() throws Exception {
    start();
    DeskVisitor carl = as("carl");
    DeskVisitor olive = as("olive");
    carl.get("/member?id=01");
    carl.post("/correct", "email", "ada@example.net");
    olive.get("/member?id=01");
    assertHolds("already waits", olive.post("/correct", "name", "Ada Ash"));
    Cli.run(0, "desk", "remove", "carl", "--secret", secret(1));
    assertHolds("ada@example.net", olive.get("/approvals"));
    assertHolds("no longer", olive.post("/approve"));
    assertHolds("ada@example.org", roll(0, 1, "lookup", "01"));
  }

  @Test
  void aCodeOnItsWayIsNotCalledUnsent() throws Exception {
    start();
    DeskVisitor carl = as("carl");
    DeskVisitor olive = as("olive");
    FutureTask<String> meanwhile = new FutureTask<>(() -> olive.get("/member?id=01"));
    onMail = meanwhile;
    carl.get("/member?id=01");
    assertHolds("has been sent", carl.post("/new-code"));
    assertFalse(meanwhile.get().contains("may not have gone out"));
  }

  @Test
  void ofClerksWhoActOnOneMemberOneSucceeds() throws Exception {
    start();
    List<Callable<String>> presses = new ArrayList<>();
    for (int i = 0; i < 8; i++) {
      DeskVisitor clerk = as(i % 2 == 0 ? "carl" : "olive");
      clerk.get("/member?id=01");
      presses.add(() -> clerk.post("/new-code"));
    }
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      List<String> pages = threads.invokeAll(presses).stream().map(Future::resultNow).toList();
      assertEquals(1, pages.stream().filter(page -> page.contains("has been sent")).count());
      assertEquals(7, pages.stream().filter(page -> page.contains("has changed")).count());
    }
    assertEquals(1, small.states().activated().cardinality());
    small.vote(0, mailedCode("ada@example.org"));
  }

  /** -Dkills=N runs more rounds. */
  @Test
  void aKillGivesNobodyTwoCodesAndLosesNothingConfirmed() throws Exception {
    Random random = new Random(42);
    Map<String, Integer> confirmed = new ConcurrentHashMap<>();
    AtomicInteger versions = new AtomicInteger();
    List<String> ids = List.of("01", "02", "03", "04", "05");
    for (int round = 0; round < Integer.getInteger("kills", 4); round++) {
      start();
      CountDownLatch busy = new CountDownLatch(ids.size());
      // The first kill comes when a code has arrived, and the desk has not heard so.
      onMail = round == 0 ? this::kill : busy::countDown;
      try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
        List<Future<IOException>> shifts =
            ids.stream()
                .map(
                    id ->
                        threads.submit(
                            () ->
                                assertThrows(
                                    IOException.class, () -> workOn(id, versions, confirmed))))
                .toList();
        if (round > 0) {
          busy.await();
          Thread.sleep(random.nextInt(500));
          kill();
        }
        for (Future<IOException> shift : shifts) {
          assertNotNull(shift.get());
        }
      }
      CredentialStates states = small.states();
      assertEquals(states.revoked().cardinality(), states.activated().cardinality());
      liveCodes().values().forEach(codes -> assertEquals(1, codes.size()));
      for (var change : confirmed.entrySet()) {
        String name =
            roll(0, 1, "lookup", change.getKey()).replaceAll("(?s).*\"Name (\\d+)\".*", "$1");
        assertTrue(Integer.parseInt(name) >= change.getValue());
      }
    }
    start();
    DeskVisitor carl = as("carl");
    for (String id : ids) {
      carl.get("/member?id=" + id);
      while (!carl.post("/new-code").contains("has been sent")) {
        assertHolds("has changed", carl.page);
      }
    }
    Map<String, Set<String>> live = liveCodes();
    assertEquals(ids.size(), live.size());
    for (Set<String> codes : live.values()) {
      assertEquals(1, codes.size());
      small.vote(0, codes.iterator().next());
    }
  }

  /** Renames a member and replaces her code, until the desk is gone. */
  private void workOn(String id, AtomicInteger versions, Map<String, Integer> confirmed)
      throws Exception {
    DeskVisitor carl = as("carl");
    DeskVisitor olive = as("olive");
    Pattern hers = Pattern.compile("value=\"(\\w+)\">\\s*<h2>[^<]*: " + id + "<");
    while (true) {
      int version = versions.incrementAndGet();
      carl.get("/member?id=" + id);
      carl.post("/correct", "name", "Name " + version);
      Matcher proposal = hers.matcher(olive.get("/approvals"));
      if (carl.status == 200
          && proposal.find()
          && olive.post("/approve", "proposal", proposal.group(1)).contains("are corrected")) {
        confirmed.put(id, version);
      } else if (carl.status != 200 && proposal.find()) {
        // A kill has left an earlier request waiting.
        olive.post("/decline", "proposal", proposal.group(1));
      }
      carl.get("/member?id=" + id);
      carl.post("/new-code");
    }
  }

  /** By address, the codes that have arrived and can vote. */
  private Map<String, Set<String>> liveCodes() throws IOException {
    List<Mail> arrived = List.copyOf(mails);
    CredentialStates states = small.states();
    Map<String, Set<String>> live = new HashMap<>();
    for (Mail mail : arrived) {
      String code = codesIn(mail.text()).getFirst();
      int index = credential(code).member();
      assertTrue(states.activated().get(index));
      if (!states.revoked().get(index)) {
        live.computeIfAbsent(mail.to(), _ -> new HashSet<>()).add(code);
      }
    }
    return live;
  }

  @Test
  void pagesNameTheCommandsAndKeepTheirPlaceInAnotherLanguage() throws Exception {
    start();
    DeskVisitor olive = as("olive");
    await(olive, "/control", "--site-folder");
    assertHolds("quorate roll add", olive.get("/add"));
    assertHolds("quorate roll revoke", olive.get("/member?id=01"));
    assertHolds("ada@example.org", inLanguage(olive, "de"));
    olive.post("/correct", "email", "no address");
    assertHolds("ada@example.org", inLanguage(olive, "fr"));
    olive.post("/", "q", "ADA");
    assertHolds("/member?id=01", inLanguage(olive, "cy"));
  }

  private static String inLanguage(DeskVisitor tab, String tag) throws Exception {
    String link = tab.page.replaceFirst("(?s).*<a href=\"([^\"]*)\" lang=\"" + tag + ".*", "$1");
    assertHolds("<html lang=\"" + tag, tab.get(link.replace("&amp;", "&")));
    return tab.page;
  }

  @Test
  void overviewDropsAFailedMailOnceTheDeskHasReachedHer() throws Exception {
    Files.writeString(
        secret(1).resolveSibling("mail.sent"),
        "quorate-sent-log/3\nFAILED %s CODE %d\n"
            .formatted(new UUID(1, 2), credential(firstCode(0)).member()));
    start();
    DeskVisitor olive = as("olive");
    await(olive, "/overview", "Failed<dd>1");
    olive.get("/member?id=01");
    olive.post("/new-code");
    await(olive, "/overview", "Failed<dd>0");
  }
}
