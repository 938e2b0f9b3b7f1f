package org.quorate.desk;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.quorate.registrar.OpenRoll.assertHolds;

import java.io.IOException;
import java.net.CookieManager;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.desk.StaffStore.Act;
import org.quorate.desk.StaffStore.Allowance;
import org.quorate.desk.StaffStore.Ending;
import org.quorate.mail.MailServer;
import org.quorate.mail.Messages;
import org.quorate.mail.ScriptedRelay;
import org.quorate.mail.SentLog;
import org.quorate.mail.SingleMails;
import org.quorate.protocol.definition.Definition;
import org.quorate.registrar.OpenRoll;
import org.quorate.registrar.SharedRegister;
import org.quorate.registrar.store.Database;

/** B1603, B1611 and B1746: the staff and the log outlast the desk's disk. */
class BookJournalTest {
  @TempDir Path dir;
  private final List<String> told = new ArrayList<>();
  private final HttpClient browser =
      HttpClient.newBuilder().cookieHandler(new CookieManager()).build();
  private OpenRoll roll;
  private Path secret;
  private Path other;

  @BeforeEach
  void hire() throws IOException {
    roll = new OpenRoll(dir, 1, 6, 1);
    secret = roll.secret(1);
    other = roll.copyOf(1, "other");
    try (StaffStore book = book(secret)) {
      book.add(StaffStore.COMMAND, "olga", "password", Staff.Role.OFFICER, 7);
      book.add(StaffStore.COMMAND, "carl", "password", null, null);
    }
  }

  @AfterEach
  void close() {
    browser.close();
  }

  private StaffStore book(Path register) throws IOException {
    return new StaffStore(register, () -> roll.now);
  }

  /** As a program that has just started has it. */
  private BookJournal journal(Path register) throws IOException {
    BookJournal journal = new BookJournal(register, () -> roll.now, told::add);
    journal.use(roll.desk(register));
    return journal;
  }

  private void hire(Path register, String name) throws IOException {
    try (StaffStore book = book(register)) {
      book.add("olga", name, "password", null, null);
    }
    journal(register).level();
  }

  private void remove(Path register, String name) throws IOException {
    try (StaffStore book = book(register)) {
      book.remove("olga", name);
    }
    journal(register).level();
  }

  private List<String> names(Path register) throws IOException {
    journal(register).level();
    try (StaffStore book = book(register)) {
      return book.staff().stream().map(Staff::name).toList();
    }
  }

  private List<List<?>> contents(Path register) throws IOException {
    journal(register).level();
    try (StaffStore book = book(register)) {
      List<String> log =
          book.lines("", Long.MAX_VALUE, 100).stream()
              .map(one -> List.of(one.at(), one.who(), one.act(), one.member(), one.ending()))
              .map(List::toString)
              .sorted()
              .toList();
      return List.of(book.staff(), log, book.turnout(roll.manifest.idHex()));
    }
  }

  /** Returns what puts the register and the book back as they are now. */
  private Database.Work snapshot() throws IOException {
    byte[] register = Files.readAllBytes(secret);
    byte[] book = Files.readAllBytes(StaffStore.beside(secret));
    return () -> {
      Files.write(secret, register);
      Files.write(StaffStore.beside(secret), book);
    };
  }

  private static WebFront serve(SignInPages pages) throws IOException {
    return new WebFront(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), null, pages);
  }

  private WebFront serve(StaffStore book) throws IOException {
    return serve(new SignInPages(book, journal(book.secret), () -> roll.now, new StaffPages()));
  }

  private HttpResponse<String> send(HttpRequest.Builder request) throws Exception {
    return browser.send(
        request.timeout(Duration.ofMinutes(1)).build(), HttpResponse.BodyHandlers.ofString());
  }

  private HttpResponse<String> signIn(WebFront front, String name) throws Exception {
    return send(
        HttpRequest.newBuilder(front.address().resolve("/sign-in"))
            .header("Content-Type", "application/x-www-form-urlencoded")
            .POST(HttpRequest.BodyPublishers.ofString("password=password&name=" + name)));
  }

  @Test
  void anotherMachineGetsTheStaffTheLogAndLinesThatEndLater() throws IOException {
    try (StaffStore book = book(secret)) {
      long first = book.begin("carl", Act.NEW_CODE, "M1\t%\n+", Allowance.UNLIMITED);
      book.remove("olga", "carl");
      long second = book.begin("olga", Act.REVOKED, "", Allowance.UNLIMITED);
      assertEquals(contents(secret), contents(other));
      book.end(first, Ending.FAILED);
      book.endForEach(second, Ending.DONE, List.of("M2", "M3"));
      book.noteTurnout(roll.manifest.idHex(), 5);
    }
    journal(secret).noteTheClose(roll.manifest.idHex());

    assertEquals(contents(secret), contents(other));
    assertEquals(List.of("olga"), names(other));
    assertEquals(List.of(), told);
    int records = roll.authorities.records(1, 1).size();
    assertEquals(contents(secret), contents(other));
    assertEquals(records, roll.authorities.records(1, 1).size(), "idle desks go on writing");
  }

  /** The first snapshot has her addition as a change that is yet to be stored. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aClerkWhoWasRemovedSinceASnapshotNeverSignsIn(boolean wasStored) throws Exception {
    if (wasStored) {
      journal(secret).level();
    }
    Database.Work putBack = snapshot();
    remove(secret, "carl");
    putBack.run();
    roll.stopAuthorities();
    hire(secret, "dave");

    try (StaffStore book = book(secret);
        WebFront front = serve(book)) {
      assertHolds("Nobody can sign in until", List.of(signIn(front, "carl").body()));
      roll.startAuthorities();
      assertEquals(403, signIn(front, "carl").statusCode());
      assertEquals(303, signIn(front, "olga").statusCode());
    }
    assertEquals(List.of("dave", "olga"), names(other));
  }

  @Test
  void logsThatHavePartedAreJoinedOnce() throws IOException {
    hire(secret, "bo");
    assertEquals(List.of("bo", "carl", "olga"), names(other));
    roll.stopAuthorities();
    remove(secret, "carl");
    hire(secret, "bo");
    hire(secret, "cy");
    roll.now = roll.now.plusSeconds(1);
    remove(other, "bo");
    assertHolds("on this machine alone", told);
    roll.startAuthorities();
    Database.Work killBeforeTheBookHearsOfIt = snapshot();

    journal(secret).level();
    killBeforeTheBookHearsOfIt.run();

    assertEquals(List.of("cy", "olga"), names(other));
    assertEquals(contents(other), contents(secret));
    assertEquals(
        1, contents(secret).get(1).stream().filter(one -> one.toString().contains("cy")).count());
  }

  @Test
  void theNextElectionsJournalGetsTheStaffOfARehearsal(@TempDir Path again) throws IOException {
    journal(secret).level();
    roll = new OpenRoll(again, 1, 6, 1);
    Path copy = roll.copyOf(1, "other");
    Files.copy(StaffStore.beside(secret), StaffStore.beside(roll.secret(1)));
    journal(roll.secret(1)).level();
    assertEquals(List.of("carl", "olga"), names(copy));
  }

  /** B1747. */
  @Test
  void nobodyIsKeptOutForGoodOnceTheAuthoritiesAreOff() throws Exception {
    journal(secret).level();
    roll.stopAuthorities();
    try (StaffStore book = book(secret);
        WebFront front = serve(book)) {
      assertEquals(503, signIn(front, "olga").statusCode());
      roll.now = roll.now.plusSeconds(1);
      hire(secret, "olga");
      assertEquals(303, signIn(front, "olga").statusCode());

      assertEquals(503, signIn(front, "carl").statusCode());
      journal(secret).noteTheClose(roll.manifest.idHex());
      assertEquals(303, signIn(front, "carl").statusCode());
    }
  }

  @Test
  void onlyAnOrganiserSignsInBeforeTheNodesHaveEverRun() throws Exception {
    roll.stopAuthorities();
    try (StaffStore book = book(secret)) {
      book.add(StaffStore.COMMAND, "ona", "password", Staff.Role.ORGANISER, null);
      try (WebFront front = serve(book)) {
        assertEquals(503, signIn(front, "olga").statusCode());
        assertEquals(303, signIn(front, "ona").statusCode());
      }
    }
  }

  /** B1740. */
  @Test
  void theOverviewSaysThatChangesAreRefused() throws Exception {
    Definition definition = roll.manifest.definition();
    try (StaffStore book = book(secret);
        ScriptedRelay relay = new ScriptedRelay();
        SharedRegister live = new SharedRegister(roll.desk(1))) {
      var mails =
          new SingleMails(
              new MailServer(relay.address(), "vote@example.org", null, null),
              new Messages(definition, List.of(), Messages.Kind.CODE, List.of(), ""),
              OpenRoll.SITE,
              live.headings());
      StaffPages pages = new StaffPages();
      pages.members =
          new StaffPages.AboutMembers(
              new ClerkPages(
                  new ClerkActions(live, book, mails, definition::closes), new FormSeal()),
              new OfficerPages(live, book, Optional.empty(), () -> SentLog.Counts.NONE));
      try (WebFront front = serve(new SignInPages(book, journal(secret), () -> roll.now, pages))) {
        var overview = HttpRequest.newBuilder(front.address().resolve("/overview"));
        assertEquals(303, signIn(front, "carl").statusCode());
        roll.stopAuthorities();
        live.refresh();
        assertEquals(303, signIn(front, "olga").statusCode());
        assertHolds("every change is refused", List.of(send(overview).body()));

        roll.startAuthorities();
        live.refresh();
        HttpResponse<String> mended = send(overview);
        assertEquals(200, mended.statusCode());
        assertFalse(mended.body().contains("refused"), mended.body());
      }
    }
  }
}
