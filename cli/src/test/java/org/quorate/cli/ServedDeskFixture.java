package org.quorate.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.quorate.cli.SmallElection.SITE;
import static org.quorate.cli.SmallElection.codesIn;

import java.io.IOException;
import java.net.InetAddress;
import java.net.URI;
import java.nio.file.Files;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.quorate.base.testing.Eventually;
import org.quorate.lab.fixture.Cli;
import org.subethamail.smtp.RejectException;
import org.subethamail.smtp.server.SMTPServer;

/** {@code quorate desk serve}, in a process of its own, against running nodes and a mail server. */
abstract class ServedDeskFixture extends DeskFixture {
  record Mail(String to, String text) {}

  final BlockingQueue<Mail> mails = new LinkedBlockingQueue<>();
  final Map<String, String> passwords = new HashMap<>();
  final SMTPServer relay =
      SMTPServer.port(0)
          .bindAddress(InetAddress.getLoopbackAddress())
          .messageHandler((_, _, to, data) -> take(to, data))
          .build();
  volatile boolean deferring;
  volatile boolean takesNoticesAnyway;
  volatile Runnable onMail = () -> {};
  @Nullable Process desk;
  URI address = URI.create("");

  private void take(String to, byte[] data) throws RejectException {
    String text = new String(data, UTF_8);
    // MailTroubleTest checks the notice that comes before each new code.
    boolean isNotice = text.contains("A new voting code has been asked for");
    if (deferring && !(isNotice && takesNoticesAnyway)) {
      throw new RejectException(451, "later");
    }
    if (!isNotice) {
      mails.add(new Mail(to, text));
      onMail.run();
    }
  }

  void openWithStaff(String members) throws Exception {
    relay.start();
    open(1, 1000, members);
    addStaff("olive", "--officer", "--limit=9999");
    addStaff("carl", "--limit=9999");
  }

  @AfterEach
  void stopDesk() {
    kill();
    relay.stop();
  }

  void addStaff(String name, Object... options) {
    String said = Cli.run(0, with(options, "desk", "add", name, "--secret", secret(1))).strip();
    passwords.put(name, said.substring(said.lastIndexOf(' ') + 1));
  }

  Object[] serve(Object... more) {
    String smtp = "--smtp=smtp://127.0.0.1:" + relay.getPortAllocated();
    return with(
        more,
        "desk",
        "serve",
        "--election",
        small.election,
        "--secret",
        secret(1),
        SITE,
        smtp,
        "--from=vote@example.org");
  }

  void start(Object... more) throws IOException {
    ProcessBuilder command =
        new ProcessBuilder(
            ProcessHandle.current().info().command().orElseThrow(),
            "--enable-native-access=ALL-UNNAMED",
            "-XX:TieredStopAtLevel=1",
            "-Djava.io.tmpdir=" + dir,
            "-cp",
            System.getProperty("java.class.path"),
            Main.class.getName());
    Stream.of(serve(with(more, "--listen=127.0.0.1:0")))
        .map(Object::toString)
        .forEach(command.command()::add);
    desk =
        command
            .redirectError(ProcessBuilder.Redirect.appendTo(dir.resolve("desk.log").toFile()))
            .start();
    String line = desk.inputReader(UTF_8).readLine();
    for (; line != null && !line.contains("http"); line = desk.inputReader(UTF_8).readLine()) {
      passwords.put("organiser", line.substring(line.lastIndexOf(' ') + 1));
    }
    assertNotNull(line, Files.readString(dir.resolve("desk.log")));
    address = URI.create(line.substring(line.indexOf("http")));
  }

  void kill() {
    if (desk != null) {
      desk.destroyForcibly().onExit().join();
    }
  }

  DeskVisitor as(String name) throws IOException, InterruptedException {
    return new DeskVisitor(address).signIn(name, requireNonNull(passwords.get(name)));
  }

  String mailedCode(String to) throws InterruptedException {
    Mail mail = mails.take();
    assertEquals(to, mail.to);
    return codesIn(mail.text).getFirst();
  }

  static void await(DeskVisitor visitor, String path, String wanted) throws Exception {
    Eventually.says(wanted, () -> visitor.get(path));
  }
}
