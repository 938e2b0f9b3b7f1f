package org.quorate.mail;

import jakarta.mail.Message;
import jakarta.mail.MessagingException;
import jakarta.mail.Session;
import jakarta.mail.Transport;
import jakarta.mail.internet.AddressException;
import jakarta.mail.internet.InternetAddress;
import jakarta.mail.internet.MimeMessage;
import java.io.IOException;
import java.io.UnsupportedEncodingException;
import java.net.IDN;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import java.util.UUID;
import javax.net.SocketFactory;
import org.jspecify.annotations.Nullable;
import org.quorate.election.DisplayText;
import org.quorate.election.SafeText;
import org.quorate.election.SmallFile;
import org.quorate.memberlist.MailAddress;

/** An SMTP server, and who sends through it. Codes leave this machine only under verified TLS. */
public final class MailServer {
  private static final Set<String> LOOPBACK = Set.of("localhost", "127.0.0.1", "[::1]");
  private static final int MAX_HEADER_CHARS = 250;

  /** For each answer until the login. A port that waits for TLS never greets. */
  private static final Duration GREETING_LIMIT = Duration.ofSeconds(30);

  /** For each later answer. A server may scan a message for minutes before it takes it. */
  private static final Duration ANSWER_LIMIT = Duration.ofMinutes(5);

  /** A token of Microsoft's can be several kilobytes. */
  private static final int MAX_SECRET_BYTES = 16 * 1024;

  /**
   * Who logs in.
   *
   * @param secretFile read anew for each connection, so that another program can renew a token
   * @param isToken whether it holds an OAuth 2 access token, for XOAUTH2, and not a password
   */
  public record Login(String user, Path secretFile, boolean isToken) {}

  final URI address;
  final Session session;
  private final @Nullable Login login;
  private final InternetAddress from;
  private final @Nullable InternetAddress replyTo;
  private final String domain;

  /**
   * Connects to nothing yet.
   *
   * @param address smtp://host[:587] for STARTTLS, or smtps://host[:465]
   * @param sender an address, or a name and one in angle brackets
   * @param replyTo the same, for members' replies
   */
  public MailServer(URI address, String sender, @Nullable String replyTo, @Nullable Login login)
      throws IOException {
    this(address, sender, replyTo, login, GREETING_LIMIT);
  }

  MailServer(
      URI address,
      String sender,
      @Nullable String replyTo,
      @Nullable Login login,
      Duration greetingLimit)
      throws IOException {
    DisplayText.requireUngarbled(sender);
    boolean wrapped = "smtps".equals(address.getScheme());
    if (address.getHost() == null
        || address.getUserInfo() != null
        || !(wrapped || "smtp".equals(address.getScheme()))) {
      throw new IllegalArgumentException(
          "give the server as smtp://host:587 or smtps://host:465, and a login with --user.");
    }
    this.address = address;
    this.login = login;
    var _ = secret();
    from = named("--from", sender);
    this.replyTo = replyTo == null ? null : named("--reply-to", replyTo);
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
    p.put("mail.smtp.timeout", Long.toString(greetingLimit.toMillis()));
    p.put("mail.smtp.quitwait", "false");
    p.put("mail.smtp.socketFactory", new PromptSockets());
    p.put("mail.smtp.socketFactory.fallback", "false");
    if (usesToken()) {
      p.put("mail.smtp.auth.mechanisms", "XOAUTH2");
    }
    session = Session.getInstance(p);
  }

  private static InternetAddress named(String option, String text) {
    try {
      String name =
          text.substring(0, Math.max(0, text.indexOf('<'))).strip().replaceAll("^\"|\"$", "");
      return mailbox(name, text.strip());
    } catch (AddressException e) {
      throw new IllegalArgumentException(
          "give " + option + " as in 'Our Society <vote@example.org>'.", e);
    }
  }

  /** Connects and logs in, and from then on gives the server longer for each answer. */
  void connect(Transport transport) throws MessagingException, IOException {
    String secret = secret();
    List<Socket> opened = new ArrayList<>();
    ScopedValue.where(PromptSockets.OPENED, opened)
        .call(
            () -> {
              transport.connect(address.getHost(), login == null ? null : login.user(), secret);
              return transport;
            });
    opened.getLast().setSoTimeout((int) ANSWER_LIMIT.toMillis());
  }

  boolean startsWithTls() {
    return "smtps".equals(address.getScheme());
  }

  String sender() {
    return from.getAddress();
  }

  boolean usesToken() {
    return login != null && login.isToken();
  }

  /** The password or the token, as its file has it now. */
  private @Nullable String secret() throws IOException {
    if (login == null) {
      return null;
    }
    String text = SmallFile.readText(login.secretFile(), MAX_SECRET_BYTES);
    if (!login.isToken()) {
      return text.lines().findFirst().orElse("");
    }
    if (!text.strip().matches("[!#-z|~]+")) {
      throw new IOException(
          login.secretFile() + " must hold the access token alone, with no quotes or other words.");
    }
    return text.strip();
  }

  /** Each has a new Message-ID, since a mailbox drops a message whose id it has seen. */
  MimeMessage message(InternetAddress to, MessageText words) throws MessagingException {
    MimeMessage message =
        new MimeMessage(session) {
          @Override
          protected void updateMessageID() throws MessagingException {
            setHeader("Message-ID", "<" + UUID.randomUUID() + "@" + domain + ">");
          }
        };
    message.setFrom(from);
    if (replyTo != null) {
      message.setReplyTo(new InternetAddress[] {replyTo});
    }
    message.setRecipient(Message.RecipientType.TO, to);
    message.setSubject(headerText(words.subject()), "UTF-8");
    message.setHeader("Content-Language", words.language().toLanguageTag());
    message.setHeader("Auto-Submitted", "auto-generated");
    message.setText(words.body(), "UTF-8");
    message.saveChanges();
    return message;
  }

  /** Why no mail can go to what this cell holds, if that is so. */
  static Optional<String> fault(String cell) {
    try {
      var _ = mailbox("", cell);
      return Optional.empty();
    } catch (AddressException e) {
      return Optional.of(String.valueOf(e.getMessage()));
    }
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
  static String headerText(String text) {
    String line = SafeText.blanked(text).replace("=?", "= ?");
    return line.substring(
        0,
        line.offsetByCodePoints(
            0, Math.min(MAX_HEADER_CHARS, line.codePointCount(0, line.length()))));
  }

  /** Without TCP_NODELAY, the dot that ends each message waits 40 ms for an acknowledgement. */
  private static final class PromptSockets extends SocketFactory {
    /** The library does not give its socket back. */
    static final ScopedValue<List<Socket>> OPENED = ScopedValue.newInstance();

    private final SocketFactory plain = SocketFactory.getDefault();

    private static Socket prompt(Socket socket) throws IOException {
      socket.setTcpNoDelay(true);
      OPENED.get().add(socket);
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
