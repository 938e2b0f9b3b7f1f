package org.quorate.organiser.desk;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.quorate.organiser.registrar.OpenRoll.assertHolds;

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
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.organiser.mail.MailServer;
import org.quorate.organiser.mail.Messages;
import org.quorate.organiser.mail.ScriptedRelay;
import org.quorate.organiser.mail.SentLog;
import org.quorate.organiser.mail.SingleMails;
import org.quorate.organiser.registrar.LiveDesk;
import org.quorate.organiser.registrar.OpenRoll;
import org.quorate.organiser.registrar.RegisterBackup;
import org.quorate.protocol.definition.Definition;

/** The staff's pages while the backup's disk is away. */
class AbsentBackupTest {
  @TempDir Path dir;
  private final HttpClient browser =
      HttpClient.newBuilder().cookieHandler(new CookieManager()).build();
  private OpenRoll roll;
  private Path secret;

  @BeforeEach
  void backUp() throws IOException {
    roll = new OpenRoll(dir, 1, 6, 1);
    secret = roll.secret(1);
    RegisterBackup.make(
        secret, Files.createDirectory(dir.resolve("safe")).resolve("copy"), _ -> {});
    try (DeskBook book = book()) {
      book.add(DeskBook.COMMAND, "olga", "password", Staff.Role.OFFICER, null);
      book.add(DeskBook.COMMAND, "carl", "password", null, null);
    }
    backup().level();
  }

  @AfterEach
  void close() {
    browser.close();
  }

  private DeskBook book() throws IOException {
    return new DeskBook(secret, () -> roll.now);
  }

  private BookBackup backup() {
    return new BookBackup(secret, () -> roll.now, _ -> {});
  }

  private static WebFront serve(StaffPages pages) throws IOException {
    return new WebFront(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), null, pages);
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

  /** B1611. */
  @Test
  void aClerkWhoWasRemovedSinceASnapshotNeverSignsIn() throws Exception {
    byte[] snapshot = Files.readAllBytes(DeskBook.beside(secret));
    try (DeskBook book = book()) {
      book.remove("olga", "carl");
    }
    backup().level();
    Files.write(DeskBook.beside(secret), snapshot);
    Files.move(dir.resolve("safe"), dir.resolve("away"));
    try (DeskBook book = book();
        WebFront front = serve(new StaffPages(book, backup(), () -> roll.now))) {
      assertHolds("Nobody can sign in until", List.of(signIn(front, "carl").body()));
      Files.move(dir.resolve("away"), dir.resolve("safe"));
      assertEquals(403, signIn(front, "carl").statusCode());
      assertEquals(303, signIn(front, "olga").statusCode());
    }
  }

  /** B1747. */
  @Test
  void aCopyThatIsThereAndCannotBeReadKeepsNobodyOut() throws Exception {
    Files.writeString(dir.resolve("safe/copy.desk"), "This is no database. ".repeat(10));
    try (DeskBook book = book();
        WebFront front = serve(new StaffPages(book, backup(), () -> roll.now))) {
      assertEquals(303, signIn(front, "olga").statusCode());
    }
  }

  /** B1740. */
  @Test
  void theOverviewSaysThatChangesAreRefused() throws Exception {
    Definition definition = roll.manifest.definition();
    try (DeskBook book = book();
        ScriptedRelay relay = new ScriptedRelay();
        LiveDesk live = new LiveDesk(roll.desk(1))) {
      var mails =
          new SingleMails(
              new MailServer(relay.address(), "vote@example.org", null, null),
              new Messages(definition, List.of(), Messages.Kind.CODE, List.of(), ""),
              OpenRoll.SITE,
              live.headings());
      StaffPages pages = new StaffPages(book, backup(), () -> roll.now);
      pages.members =
          new StaffPages.AboutMembers(
              new ClerkPages(new Casework(live, book, mails, definition::closes), new FormSeal()),
              new OfficerPages(live, book, Optional::empty, () -> SentLog.Counts.NONE));
      try (WebFront front = serve(pages)) {
        var overview = HttpRequest.newBuilder(front.address().resolve("/overview"));
        assertEquals(303, signIn(front, "carl").statusCode());
        Files.move(dir.resolve("safe"), dir.resolve("away"));
        live.refresh();
        assertEquals(303, signIn(front, "olga").statusCode());
        assertHolds("every change is refused", List.of(send(overview).body()));

        Files.move(dir.resolve("away"), dir.resolve("safe"));
        live.refresh();
        HttpResponse<String> mended = send(overview);
        assertEquals(200, mended.statusCode());
        assertFalse(mended.body().contains("refused"), mended.body());
      }
    }
  }
}
