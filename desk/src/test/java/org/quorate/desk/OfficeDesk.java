package org.quorate.desk;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.junit.jupiter.api.Assertions.assertTrue;

import jakarta.mail.MessagingException;
import jakarta.mail.internet.MimeMessage;
import java.io.ByteArrayInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.net.CookieManager;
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
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.file.PathUtils;
import org.jspecify.annotations.Nullable;
import org.quorate.base.testing.Eventually;
import org.quorate.desk.prepare.OfficeFolder;
import org.quorate.desk.prepare.OrganiserSteps;
import org.quorate.mail.MailServer;
import org.quorate.mail.ScriptedRelay;
import org.quorate.mail.SentLog;
import org.quorate.mail.SingleMails;
import org.quorate.registrar.OpenRoll;
import org.quorate.registrar.RegisterSession;
import org.quorate.registrar.SharedRegister;

/**
 * The pages of {@code desk prepare} for an {@link OpenRoll}, with a mail server. The organiser and
 * Olive, an officer, are signed in. No page may answer with a status of 500.
 */
final class OfficeDesk implements AutoCloseable {
  static final String CODES = "/prepare/codes";

  record Mail(String to, String text) {}

  final OpenRoll roll;
  final ScriptedRelay relay = new ScriptedRelay();
  final Path office;
  final Tab organiser = new Tab("organiser");
  final Tab olive = new Tab("olive");
  volatile Instant deadline;
  RegisterSession desk;
  SharedRegister live;
  private ClerkActions work;
  private final Deque<Closeable> opened = new ArrayDeque<>();
  private WebFront front;

  OfficeDesk(Path dir, int members, int spares) throws Exception {
    roll = new OpenRoll(dir, 1, members, spares);
    deadline = roll.manifest.definition().closes();
    office = dir.resolve("office");
    new OfficeFolder(office, office.resolve("site")).close();
    PathUtils.copyDirectory(dir.resolve("parties/election"), office.resolve("election"));
    Files.move(roll.secret(1), office.resolve("roll.secret"));
    Files.move(roll.codes(1), office.resolve("codes.csv"));
    Files.writeString(office.resolve("election.toml"), electionFile());
    try (StaffStore book = new StaffStore(office.resolve("roll.secret"), () -> roll.now)) {
      book.add(StaffStore.COMMAND, "organiser", "password", Staff.Role.ORGANISER, 9999);
      book.add(StaffStore.COMMAND, "olive", "password", Staff.Role.OFFICER, 9999);
    }
    start();
  }

  private String electionFile() {
    var definition = roll.manifest.definition();
    StringBuilder text =
        new StringBuilder(
            """
            version = 1
            title = "%s"
            questions = ["%s"]
            members = %d
            time_zone = "UTC"
            opens = "2020-05-01 09:00"
            closes = "2030-05-14 20:00"
            allow_fewer_replicas = true
            [[replica]]
            name = "R"
            address = "127.0.0.1:7201"
            peer_address = "127.0.0.1:7301"
            """
                .formatted(
                    definition.title(),
                    definition.wordings().getFirst().questions().getFirst(),
                    definition.members()));
    for (int j = 1; j <= OpenRoll.AUTHORITIES; j++) {
      text.append("[[authority]]\nname = \"A%d\"\naddress = \"127.0.0.1:710%1$d\"\n".formatted(j));
    }
    return text.toString();
  }

  /** As {@link VoteDesk} does, but it follows the board only when a test tells it to. */
  private void start() throws Exception {
    OfficeFolder folder = new OfficeFolder(office, office.resolve("site"));
    opened.push(folder::close);
    StaffStore book = new StaffStore(folder.secret, () -> roll.now);
    opened.push(book::close);
    desk = roll.desk(folder.secret);
    BookJournal journal = new BookJournal(folder.secret, () -> roll.now, _ -> {});
    journal.use(desk);
    opened.push(journal::level);
    StaffPages pages = new StaffPages();
    MailServer smtp = new MailServer(relay.address(), "vote@example.org", null, null);
    OrganiserSteps.HelpDeskOpener opener =
        messages -> {
          live = new SharedRegister(desk);
          opened.push(live::close);
          var mails = new SingleMails(smtp, messages, OpenRoll.SITE, live.headings());
          work = new ClerkActions(live, book, mails, () -> deadline);
          pages.members =
              new StaffPages.AboutMembers(
                  new ClerkPages(work, new FormSeal()),
                  new OfficerPages(live, book, Optional.empty(), () -> SentLog.Counts.NONE));
          return desk;
        };
    var steps =
        new OrganiserSteps(
            folder,
            new OrganiserSteps.Settings("127.0.0.1:7000", null, OpenRoll.SITE, smtp, Map.of()),
            opener);
    opened.push(steps::close);
    pages.preparation = new PreparationPages(steps, book, () -> roll.now, pages::voting);
    front =
        new WebFront(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            null,
            new SignInPages(book, journal, () -> roll.now, pages));
    opened.push(front::close);
    live.refresh();
    for (Tab tab : List.of(organiser, olive)) {
      tab.post("/sign-in", "name", tab.name, "password", "password");
    }
  }

  /** Opens the members' port, and returns where it listens. */
  URI openToMembers(URI address, @Nullable Portal portal) throws IOException {
    var pages = new LostCodePages(work, address, portal, () -> roll.now);
    opened.push(pages::close);
    WebFront port =
        new WebFront(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), address, null, pages);
    opened.push(port::close);
    return port.address();
  }

  private void stop() throws IOException {
    IOUtils.close(opened.toArray(Closeable[]::new));
    opened.clear();
  }

  void restart() throws Exception {
    stop();
    start();
  }

  /** Presses a button of page 5, and returns the page once its step has ended. */
  String press(String action, String... typed) throws Exception {
    return pressOn(CODES, action, typed);
  }

  String pressOn(String path, String action, String... typed) throws Exception {
    organiser.get(path);
    organiser.fields.putAll(Map.of("action", action, "rate", "1000", "address", "Street, Town"));
    if (organiser.post(path, typed).contains("value=\"stop\"")) {
      Eventually.sees(
          "the end of " + action,
          () -> organiser.get(path),
          page -> !page.contains("value=\"stop\""));
    }
    return organiser.page;
  }

  /** The mails that have arrived since the last call. */
  List<Mail> mails() throws IOException, MessagingException {
    List<Mail> mails = new ArrayList<>();
    for (String text = relay.texts.poll(); text != null; text = relay.texts.poll()) {
      var message = new MimeMessage(null, new ByteArrayInputStream(text.getBytes(ISO_8859_1)));
      mails.add(
          new Mail(
              message.getAllRecipients()[0].toString().replaceAll(".*<|>.*", ""),
              message.getContent().toString()));
    }
    return mails;
  }

  /** One person's browser. It sends the fields of all the forms on its last page. */
  final class Tab {
    private static final Pattern FIELD =
        Pattern.compile("<input (?!type=\"checkbox)[^>]*name=\"(\\w+)\" value=\"([^\"]*)\"");

    final Map<String, String> fields = new LinkedHashMap<>();
    String page = "";
    int status;
    private final String name;
    private final HttpClient client =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .cookieHandler(new CookieManager())
            .followRedirects(HttpClient.Redirect.NORMAL)
            .build();

    Tab(String name) {
      this.name = name;
    }

    String get(String path) throws IOException, InterruptedException {
      return send(HttpRequest.newBuilder(front.address().resolve(path)));
    }

    /** Takes what is typed as names and values in turn. */
    String post(String path, String... typed) throws IOException, InterruptedException {
      for (int i = 0; i < typed.length; i += 2) {
        fields.put(typed[i], typed[i + 1]);
      }
      String form =
          fields.entrySet().stream()
              .map(field -> field.getKey() + "=" + PageCall.encoded(field.getValue()))
              .collect(Collectors.joining("&"));
      return send(
          HttpRequest.newBuilder(front.address().resolve(path))
              .header("Content-Type", "application/x-www-form-urlencoded")
              .POST(HttpRequest.BodyPublishers.ofString(form)));
    }

    private String send(HttpRequest.Builder request) throws IOException, InterruptedException {
      HttpResponse<String> answer =
          client.send(
              request.timeout(Duration.ofMinutes(1)).build(), HttpResponse.BodyHandlers.ofString());
      status = answer.statusCode();
      page = answer.body().replace("&#x3D;", "=").replace("&quot;", "\"");
      assertTrue(status != 500 && !page.contains("internal error"), answer + ": " + page);
      fields.clear();
      FIELD.matcher(page).results().forEach(field -> fields.put(field.group(1), field.group(2)));
      return page;
    }
  }

  @Override
  public void close() throws IOException {
    organiser.client.close();
    olive.client.close();
    try (relay) {
      stop();
    }
  }
}
