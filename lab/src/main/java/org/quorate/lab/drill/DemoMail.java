package org.quorate.lab.drill;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.BufferedReader;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.quorate.election.SafeText;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A mail server on loopback that delivers nothing. It tells whom each mail is to, and its link. */
final class DemoMail implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(DemoMail.class);
  private static final Pattern LINK = Pattern.compile("http://[^\\s\"<>]+#[\\w-]+");

  private final ServerSocket server = new ServerSocket(0, 16, InetAddress.ofLiteral("127.0.0.1"));
  private final Consumer<String> tell;

  DemoMail(Consumer<String> tell) throws IOException {
    this.tell = tell;
    Thread.startVirtualThread(this::accept);
  }

  URI address() {
    return URI.create("smtp://127.0.0.1:" + server.getLocalPort());
  }

  private void accept() {
    try {
      while (true) {
        Socket client = server.accept();
        Thread.startVirtualThread(() -> converse(client));
      }
    } catch (IOException closed) {
      LOG.debug("the demo's mail server has stopped", closed);
    }
  }

  private void converse(Socket client) {
    try (client;
        var in = new BufferedReader(new InputStreamReader(client.getInputStream(), ISO_8859_1));
        var out = new PrintStream(client.getOutputStream(), true, ISO_8859_1)) {
      out.print("220 demo\r\n");
      String to = "";
      for (String line = in.readLine(); line != null; line = in.readLine()) {
        String command = line.toUpperCase(Locale.ROOT);
        if (command.startsWith("RCPT")) {
          to = line.replaceFirst(".*<(.*)>.*", "$1");
        } else if (command.equals("DATA")) {
          out.print("354 go on\r\n");
          tell.accept(SafeText.spelled("Mail to " + to + ": " + linkIn(in)));
        }
        out.print(command.equals("QUIT") ? "221 bye\r\n" : "250 ok\r\n");
      }
    } catch (IOException gone) {
      LOG.debug("a mail's sender has gone", gone);
    }
  }

  /** Reads a message to its end. Its text is plain or quoted-printable. */
  private static String linkIn(BufferedReader in) throws IOException {
    StringBuilder text = new StringBuilder();
    for (String line = in.readLine(); line != null && !line.equals("."); line = in.readLine()) {
      text.append(line).append('\n');
    }
    return LINK.matcher(text.toString().replace("=\n", "").replace("=3D", "="))
        .results()
        .map(MatchResult::group)
        .findFirst()
        .orElse("it has no link to a ballot");
  }

  @Override
  public void close() throws IOException {
    server.close();
  }
}
