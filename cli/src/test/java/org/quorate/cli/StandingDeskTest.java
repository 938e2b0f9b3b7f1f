package org.quorate.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.quorate.cli.SmallElection.assertHolds;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.commons.io.IOUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.base.testing.Eventually;
import org.quorate.desk.DeskService;
import org.quorate.desk.Staff;
import org.quorate.desk.StaffStore;
import org.quorate.desk.StandingDesk;
import org.quorate.desk.control.SeenDeadline;
import org.quorate.desk.prepare.DeskFolder;
import org.quorate.desk.prepare.OrganiserSteps;
import org.quorate.election.ElectionFolder;
import org.quorate.election.standing.OrganiserKey;
import org.quorate.lab.fixture.Cli;
import org.quorate.mail.MailServer;
import org.quorate.setup.HostedSetUp;
import org.subethamail.smtp.server.SMTPServer;

/** One desk holds many votes on five standing services, all in this JVM and by one clock. */
@Timeout(600)
class StandingDeskTest {
  /** Ten in each region, which is the fewest for a question of their own. */
  private static final String MEMBERS =
      IntStream.range(0, 20)
          .mapToObj(
              m ->
                  "%03d,%s,Zoë,\"O'Hara, %1$d\",m%1$d@example.org,en,2\n"
                      .formatted(m, m < 10 ? "Hill" : "Dale"))
          .collect(
              Collectors.joining("", "No,region,First name,Surname,E-mail,Language,votes\n", ""));

  @TempDir Path dir;
  private final Map<String, String> mails = new ConcurrentHashMap<>();
  private final SMTPServer relay =
      SMTPServer.port(0)
          .bindAddress(InetAddress.getLoopbackAddress())
          .messageHandler((_, _, to, data) -> mails.put(to, new String(data, UTF_8)))
          .build();
  private final Deque<Closeable> opened = new ArrayDeque<>();
  private Federation all;
  private StandingDesk desk;
  private DeskVisitor officer;

  @BeforeEach
  void install() throws Exception {
    all = new Federation(dir);
    Federation.NAMES.forEach(all::setRule);
    relay.start();
    start();
    officer.get("/organisations");
    officer.post(
        "/organisations",
        "lines",
        String.join("\n", Federation.REPLICAS.stream().map(all.lines::get).toList()));
  }

  private void start() throws Exception {
    InstantSource clock = () -> Instant.now().plus(all.ahead);
    var anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    DeskFolder folder = new DeskFolder(dir.resolve("desk"));
    opened.push(folder::close);
    StaffStore book = new StaffStore(DeskFolder.staffIn(folder.path()), clock);
    opened.push(book::close);
    book.add(StaffStore.COMMAND, "olive", "password", Staff.Role.ORGANISER, null);
    book.add(StaffStore.COMMAND, "carl", "password", Staff.Role.CLERK, null);
    var smtp =
        new MailServer(
            URI.create("smtp://127.0.0.1:" + relay.getPortAllocated()),
            "vote@example.org",
            null,
            null);
    desk =
        new StandingDesk(
            folder,
            book,
            new DeskService.Settings(anyPort, null, null, null, dir),
            anyPort,
            new OrganiserSteps.Settings(
                null,
                OrganiserKey.read(all.key),
                URI.create("https://vote.example.org/"),
                smtp,
                Map.of()),
            clock);
    opened.push(desk);
    officer = as("olive");
  }

  private DeskVisitor as(String name) throws Exception {
    return new DeskVisitor(desk.address()).signIn(name, "password");
  }

  private void stopDesk() throws IOException {
    IOUtils.close(opened.toArray(Closeable[]::new));
    opened.clear();
  }

  @AfterEach
  void stop() throws IOException {
    stopDesk();
    all.close();
    relay.stop();
  }

  /** The vote whose page the officer is on. */
  private Vote current() {
    return new Vote(officer.at.getPath().split("/", -1)[2]);
  }

  private Vote begin(String title, String... more) throws Exception {
    officer.get("/votes");
    officer.fields.put("title", title);
    officer.post("/votes", more);
    return current();
  }

  private final class Vote {
    final String name;
    final String base;
    final Path folder;

    Vote(String name) {
      this.name = name;
      base = "/votes/" + name;
      folder = dir.resolve("desk/votes").resolve(name);
    }

    Vote withMembers() throws Exception {
      officer.get(base + "/prepare/members");
      officer.upload(
          base + "/prepare/members",
          "check_list",
          MEMBERS,
          "section_column",
          "region",
          "weight_column",
          "votes",
          "id_column",
          "No");
      await("members", "20 members");
      return this;
    }

    String await(String page, String words) {
      return Eventually.says(words, () -> officer.get(base + "/prepare/" + page));
    }

    String press(String page, String action, String... typed) throws Exception {
      officer.get(base + "/prepare/" + page);
      officer.fields.put("action", action);
      return officer.post(base + "/prepare/" + page, typed);
    }

    /** Has it open now and close so many minutes on, and asks. */
    void ask(int minutes, String... typed) throws Exception {
      press("election", "save_form", typed);
      press(
          "election",
          "save_form",
          "time_zone",
          "UTC",
          "opens",
          SmallElection.inMinutes(-1),
          "closes",
          SmallElection.inMinutes(minutes));
      assertFalse(officer.page.contains("not ready yet"), officer.page);
      press("setup", "coordinate");
    }

    /** A host that is still making its keys says that it is busy, and she then presses again. */
    void withdraw() throws Exception {
      press("setup", "withdraw");
      Eventually.sees(
          "every host to have heard",
          () -> {
            String page = officer.get(base + "/prepare/setup");
            return page.contains("have not heard") ? press("setup", "withdraw") : page;
          },
          page -> page.contains("Ask the organisations") && !page.contains("value=\"withdraw\""));
    }

    void awaitCodes() {
      await("setup", "The set-up: Done");
    }

    void mailCodes() throws Exception {
      mails.clear();
      press("codes", "send_codes", "rate", "100");
      await("codes", "Send all members their codes: Done");
    }

    void cast(String member, String answers) throws IOException {
      Path device = Files.createTempDirectory(dir, "device");
      Path code =
          Files.writeString(
              device.resolve("code"),
              SmallElection.codesIn(mails.get(member + "@example.org")).getFirst());
      Path site = folder.resolve("site");
      String id = "--id=" + ElectionFolder.readManifest(site).idHex();
      Cli.run(
          0,
          "vote",
          "--election",
          site,
          id,
          "--code-file",
          code,
          "--answers",
          answers,
          "--data",
          device);
    }

    String site(String file) throws Exception {
      DeskVisitor member = new DeskVisitor(URI.create("http://127.0.0.1:" + desk.sitePort()));
      member.get("/" + name + file);
      return member.status + " " + member.page;
    }
  }

  @Test
  void aBallotAndItsRunOffNeedOnlyTheDesk() throws Exception {
    all.start(Federation.NAMES);
    Vote annual = begin("Annual").withMembers();
    assertHolds("404", annual.site("/"));
    annual.press(
        "election",
        "save_form",
        "question1_text",
        "Who sits for Hill?",
        "question1_new_options",
        "Fay\nGus\nHal",
        "question1_sections",
        "Hill",
        "add",
        "question");
    annual.ask(15, "question2_text", "A shed?");
    annual.awaitCodes();
    assertHolds("<html", annual.site(""));
    for (String elsewhere :
        List.of("/../roll.secret", "/%2e%2e/codes.csv", "/record/../../codes.csv")) {
      assertTrue(annual.site(elsewhere).startsWith("404"), elsewhere);
    }
    Eventually.says("200", () -> annual.site("/lights"));
    annual.mailCodes();
    assertHolds("https://vote.example.org/" + annual.name + "/#", mails.get("m0@example.org"));
    String first = SmallElection.codesIn(mails.get("m0@example.org")).getFirst();
    annual.cast("m0", "1,yes");
    annual.cast("m1", "3,yes");

    // One sign-in serves every vote, and the desk's staff approve each other's requests.
    DeskVisitor clerk = as("carl");
    assertHolds("href=\"" + annual.base + "/\"", clerk.page);
    assertHolds("action=\"" + annual.base + "/add\"", clerk.get(annual.base + "/add"));
    clerk.fields.put("cell4", "2");
    clerk.post(
        annual.base + "/add", "id", "99", "name", "Ed", "email", "ed@example.org", "cell0", "Hill");
    officer.get(annual.base + "/approvals");
    assertHolds("A new code has been sent", officer.post(annual.base + "/approve"));
    annual.cast("m10", "yes");
    assertHolds("src=\"" + annual.base + "/control.js", officer.get(annual.base + "/control"));

    all.ahead = Duration.ofMinutes(21);
    annual.press("result", "publish_result");
    assertHolds("Fay, Hal", annual.await("result", "Hold a run-off"));
    assertHolds("Who sits for Hill?", annual.site("/result/result.html"));

    officer.get("/organisations");
    officer.post("/organisations", "out", all.lines.get("West"), "lines", all.lines.get("Centre"));
    all.stop(List.of("West"));
    officer.get(annual.base + "/prepare/result");
    officer.post(annual.base + "/run-off", "question", "1");
    Vote runOff = current();
    runOff.await("members", "11 members");
    runOff.ask(600);
    runOff.awaitCodes();
    runOff.mailCodes();
    var signed = ElectionFolder.readManifest(runOff.folder.resolve("site")).definition();
    assertEquals("Run-off: Annual", signed.title());
    assertEquals(List.of(List.of("Fay", "Hal")), signed.wordings().getFirst().options());
    assertEquals("Centre", signed.authority(3).name());
    assertEquals(11, mails.size());
    assertFalse(mails.containsKey("m10@example.org"));
    assertNotEquals(first, SmallElection.codesIn(mails.get("m0@example.org")).getFirst());
    runOff.cast("ed", "2");

    // Nobody looks, so the desk stops asking, and both votes sleep.
    all.ahead = all.ahead.plus(Duration.ofMinutes(4));
    Eventually.holds(
        "the lights to go out", () -> !Files.exists(annual.folder.resolve("site/lights")));
    Eventually.holds("the desk to rest", desk::isResting);
    all.letSleep();
    officer = as("olive");
    assertHolds("Run-off: Annual", officer.page);
    Eventually.says("Has voted", () -> officer.get(runOff.base + "/member?id=99"));

    assertHolds(
        "Only the site and the result", officer.post(annual.base + "/delete", "sure", "on"));
    assertEquals(
        Set.of("election.toml", "put-away", "site"), Set.of(annual.folder.toFile().list()));
    assertHolds("Who sits for Hill?", annual.site("/result/result.html"));
  }

  /** B2680. */
  @Test
  void aVoteExtendedDuringAnOutageIsListedAsOpenUntilItsNewDeadline() throws Exception {
    all.start(Federation.REPLICAS);
    Vote shed = begin("Shed").withMembers();
    shed.ask(30, "question1_text", "A shed?");
    shed.awaitCodes();
    shed.mailCodes();
    String control = shed.base + "/control";
    Eventually.says("Replicas working: 4 of 4.", () -> officer.get(control));
    List<String> failing = List.of("West", "East");
    all.stop(failing);
    Eventually.says("Members cannot vote.", () -> officer.get(control));
    String later = SmallElection.inMinutes(120);
    officer.post(control, "action", "extend", "closes", later);
    String id =
        HostedSetUp.sentRequest(shed.folder.resolve("election"))
            .orElseThrow()
            .idHex()
            .substring(0, 16);
    for (String name : List.of("North", "South")) {
      Eventually.says("A later close waits", () -> all.at(name, 0, "status"));
      Cli.attempt("host", "extend", id, "--yes", "--data", dir.resolve(name));
    }
    Eventually.says("Enough have approved.", () -> officer.get(control));
    String page = Eventually.says("2 of 4. 1 must come back.", () -> officer.get(control));
    assertFalse(page.contains("The board needs"), page);

    all.start(failing);
    Eventually.says("(extended)", () -> officer.get(control));
    // The page shows a look before the desk has stored it.
    var manifest = ElectionFolder.readManifest(shed.folder.resolve("election"));
    var stored = new SeenDeadline(shed.folder.resolve("roll.secret"), manifest);
    Eventually.sees("the stored deadline", stored::get, manifest.definition().closes()::isBefore);
    stopDesk();
    all.stop(Federation.REPLICAS);
    all.ahead = Duration.ofMinutes(60);
    start();
    assertHolds("Open, unless it was closed early", officer.get("/votes"));
    assertHolds(later.replace('T', ' ').substring(0, 16), officer.page);
  }

  @Test
  void aRequestOutlastsARestartAndADamagedNeighbour() throws Exception {
    all.at("West", 0, "allow", all.organiser);
    all.start(Federation.REPLICAS);
    Vote damaged = begin("Damaged");
    assertFalse(officer.get(damaged.base + "/prepare/election").contains("not ready yet"));
    assertHolds("not ready yet", damaged.press("election", "save_form"));
    Vote shed = begin("Shed").withMembers();
    shed.ask(600, "question1_text", "A shed?");
    shed.await("setup", "West<td lang=\"en\">waits for its operator");
    shed.withdraw();
    shed.await("setup", "West<td lang=\"en\">has dropped the request");
    assertFalse(all.at("West", 0, "status").contains("host agree"));

    shed.await("setup", "Ask the organisations");
    shed.press("setup", "coordinate");
    shed.await("setup", "West<td lang=\"en\">waits for its operator");
    stopDesk();
    Files.writeString(damaged.folder.resolve("roll.secret.desk"), "x".repeat(5000));
    start();
    String asked = all.at("West", 0, "status");
    all.at("West", 0, "agree", asked.replaceFirst("(?s).*host agree (\\w+).*", "$1"), "--yes");
    Eventually.says("200", () -> shed.site("/manifest").substring(0, 3));
    shed.awaitCodes();

    assertHolds("cannot be used", officer.get(damaged.base + "/prepare/members"));
    assertHolds("Its folder cannot be read", officer.get("/votes"));
    assertHolds("The codes wait to be sent", officer.page);
    officer.get(shed.base + "/prepare/election");
    assertHolds("The codes have been made", officer.post(shed.base + "/delete", "sure", "on"));

    Vote again = begin("Again", "members", shed.name);
    assertHolds("Dale", again.await("members", "20 members"));
    String copied = Files.readString(again.folder.resolve("members.list"));
    assertHolds("007,m7@example.org,Hill,Zoë,O'Hara, 7,", copied.replace("\"", ""));
    assertFalse(officer.page.contains("name 2"), officer.page);
    assertHolds("weight_column = 'votes'", Files.readString(again.folder.resolve("election.toml")));
    assertHolds("time_zone = 'UTC'", Files.readString(again.folder.resolve("election.toml")));
    officer.get("/organisations");
    officer.post("/organisations", "out", all.lines.get("East"), "lines", all.lines.get("Centre"));
    assertHolds("not your usual ones", officer.get(again.base + "/prepare/setup"));
    again.press("setup", "seat_usual");
    assertFalse(Files.readString(again.folder.resolve("election.toml")).contains("/East/"));
    assertHolds("A new vote: " + again.name, officer.get("/log"));
    DeskVisitor clerk = as("carl");
    assertFalse(clerk.page.contains("Again"), clerk.page);
    assertHolds("no such page", clerk.get("/organisations"));
    clerk.post(again.base + "/delete", "sure", "on");
    assertTrue(Files.exists(again.folder));
    officer.post(again.base + "/delete", "sure", "on");
    assertFalse(Files.exists(again.folder));
  }
}
