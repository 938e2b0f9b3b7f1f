package org.quorate.organiser.mail;

import jakarta.mail.Message;
import jakarta.mail.MessagingException;
import jakarta.mail.Session;
import jakarta.mail.internet.AddressException;
import jakarta.mail.internet.InternetAddress;
import jakarta.mail.internet.MimeMessage;
import java.io.IOException;
import java.io.UnsupportedEncodingException;
import java.net.IDN;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.util.Properties;
import java.util.Set;
import java.util.UUID;
import javax.net.SocketFactory;
import org.jspecify.annotations.Nullable;
import org.quorate.election.SafeText;
import org.quorate.organiser.DisplayText;
import org.quorate.organiser.MailAddress;

/** An SMTP server, and who sends through it. Codes leave this machine only under verified TLS. */
public final class MailServer {
  private static final Set<String> LOOPBACK = Set.of("localhost", "127.0.0.1", "[::1]");
  private static final int MAX_HEADER_CHARS = 250;

  final URI address;
  final Session session;
  final @Nullable String user;
  final @Nullable String password;
  private final InternetAddress from;
  private final String domain;

  /**
   * Connects to nothing yet.
   *
   * @param address smtp://host[:587] for STARTTLS, or smtps://host[:465]
   * @param sender an address, or a name and one in angle brackets
   */
  public MailServer(URI address, String sender, @Nullable String user, @Nullable String password) {
    boolean wrapped = "smtps".equals(address.getScheme());
    if (address.getHost() == null
        || address.getUserInfo() != null
        || !(wrapped || "smtp".equals(address.getScheme()))) {
      throw new IllegalArgumentException(
          "give the server as smtp://host:587 or smtps://host:465, and a login with --user.");
    }
    this.address = address;
    this.user = user;
    this.password = password;
    try {
      String name =
          sender.substring(0, Math.max(0, sender.indexOf('<'))).strip().replaceAll("^\"|\"$", "");
      from = mailbox(name, sender.strip());
    } catch (AddressException e) {
      throw new IllegalArgumentException(
          "give the sender as in 'Our Society <vote@example.org>'.", e);
    }
    domain = from.getAddress().substring(from.getAddress().lastIndexOf('@') + 1);
    boolean local = !wrapped && LOOPBACK.contains(address.getHost());
    Properties p = new Properties();
    p.put(
        "mail.smtp.port",
        Integer.toString(address.getPort() > 0 ? address.getPort() : wrapped ? 465 : 587));
    p.put("mail.smtp.ssl.enable", Boolean.toString(wrapped));
    p.put("mail.smtp.starttls.enable", Boolean.toString(!wrapped));
    p.put("mail.smtp.starttls.required", Boolean.toString(!wrapped && !local));
    p.put("mail.smtp.ssl.checkserveridentity", Boolean.toString(!local));
    if (local) {
      // A relay on this machine may insist on TLS, and as a rule has a self-signed certificate.
      p.put("mail.smtp.ssl.trust", "*");
    }
    p.put("mail.smtp.localhost", domain);
    p.put("mail.smtp.connectiontimeout", "30000");
    p.put("mail.smtp.timeout", "300000");
    p.put("mail.smtp.quitwait", "false");
    p.put("mail.smtp.socketFactory", new PromptSockets());
    p.put("mail.smtp.socketFactory.fallback", "false");
    session = Session.getInstance(p);
  }

  /**
   * The key makes its Message-ID, so that a mailbox shows a message that is sent again only once.
   */
  MimeMessage message(UUID key, InternetAddress to, MailMerge.Words words)
      throws MessagingException {
    MimeMessage message =
        new MimeMessage(session) {
          @Override
          protected void updateMessageID() throws MessagingException {
            setHeader("Message-ID", "<" + key + "@" + domain + ">");
          }
        };
    message.setFrom(from);
    message.setRecipient(Message.RecipientType.TO, to);
    message.setSubject(headerText(words.subject()), "UTF-8");
    message.setHeader("Content-Language", words.language().toLanguageTag());
    message.setHeader("Auto-Submitted", "auto-generated");
    message.setText(words.body(), "UTF-8");
    message.saveChanges();
    return message;
  }

  static InternetAddress mailbox(String name, String cell) throws AddressException {
    String bare =
        MailAddress.in(cell)
            .orElseThrow(
                () ->
                    new AddressException(
                        cell.isEmpty()
                            ? "no e-mail address"
                            : DisplayText.quoted(cell) + " is not one e-mail address"));
    int at = bare.lastIndexOf('@');
    if (bare.chars().limit(at).anyMatch(c -> c > 127)) {
      throw new AddressException("the address has letters outside ASCII before its @");
    }
    try {
      String ascii = bare.substring(0, at + 1) + IDN.toASCII(bare.substring(at + 1));
      // Java follows IDNA 2003, which turns these letters into another domain's.
      if (bare.indexOf('ß') >= 0 || bare.indexOf('ς') >= 0) {
        throw new IllegalArgumentException();
      }
      return new InternetAddress(ascii, name.isEmpty() ? null : headerText(name), "UTF-8");
    } catch (UnsupportedEncodingException | IllegalArgumentException e) {
      throw new AddressException("the address's domain must be given in its xn-- form");
    }
  }

  /** One line, with nothing in it that a mail program would decode into something else. */
  private static String headerText(String text) {
    String line = SafeText.blanked(text).replace("=?", "= ?");
    return line.substring(
        0,
        line.offsetByCodePoints(
            0, Math.min(MAX_HEADER_CHARS, line.codePointCount(0, line.length()))));
  }

  /** Without TCP_NODELAY, the dot that ends each message waits 40 ms for an acknowledgement. */
  private static final class PromptSockets extends SocketFactory {
    private final SocketFactory plain = SocketFactory.getDefault();

    private static Socket prompt(Socket socket) throws IOException {
      socket.setTcpNoDelay(true);
      return socket;
    }

    @Override
    public Socket createSocket() throws IOException {
      return prompt(plain.createSocket());
    }

    @Override
    public Socket createSocket(String host, int port) throws IOException {
      return prompt(plain.createSocket(host, port));
    }

    @Override
    public Socket createSocket(InetAddress host, int port) throws IOException {
      return prompt(plain.createSocket(host, port));
    }

    @Override
    public Socket createSocket(String host, int port, InetAddress local, int localPort)
        throws IOException {
      return prompt(plain.createSocket(host, port, local, localPort));
    }

    @Override
    public Socket createSocket(InetAddress host, int port, InetAddress local, int localPort)
        throws IOException {
      return prompt(plain.createSocket(host, port, local, localPort));
    }
  }
}
