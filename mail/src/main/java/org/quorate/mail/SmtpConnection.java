package org.quorate.mail;

import jakarta.mail.Address;
import jakarta.mail.AuthenticationFailedException;
import jakarta.mail.MessagingException;
import jakarta.mail.internet.InternetAddress;
import jakarta.mail.internet.MimeMessage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.regex.Pattern;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLHandshakeException;
import org.eclipse.angus.mail.smtp.SMTPTransport;
import org.jspecify.annotations.Nullable;
import org.quorate.election.SafeText;

/**
 * One thread's connection to the mail server. It connects when needed, and again after a failure.
 */
final class SmtpConnection implements AutoCloseable {
  /** How an attempt ended. */
  enum Ending {
    SENT,
    /** The server will never take it. */
    REFUSED,
    /** The server did not take it, and may do so later. */
    DEFERRED,
    /** The connection ended after the whole message and before the answer. */
    UNKNOWN
  }

  record Attempt(Ending ending, SmtpCause cause, String reason) {
    /** RFC 3463's subject 7, or the words of a server that wants a login. */
    private static final Pattern POLICY = Pattern.compile("(?i)^530|^\\d{3}[ -]\\d\\.7\\.|relay");

    /** A server may quote the link that it took for spam, and reasons are shown and saved. */
    private static final Pattern CODE = Pattern.compile("\\w{5}(-\\w{5}){2,}");

    Attempt {
      reason = CODE.matcher(reason).replaceAll("...");
    }

    Attempt(Ending ending, String reason) {
      this(ending, SmtpCause.SERVER, reason);
    }

    boolean isAboutPolicy() {
      return POLICY.matcher(reason).find();
    }
  }

  interface Commit {
    void run() throws IOException;
  }

  private enum Stage {
    SENDER,
    RECIPIENT,
    BODY,
    DOT,
    /** The dot has left this program. */
    ANSWER
  }

  private final MailServer server;
  private @Nullable Session open;
  private boolean turnedAway;

  SmtpConnection(MailServer server) {
    this.server = server;
  }

  /**
   * A server takes a message at its final dot, so that is the moment to note on disk. The first
   * complaint is kept here, since the library loses it if the server then hangs up.
   */
  private static final class Session extends SMTPTransport {
    Commit beforeDot = () -> {};
    boolean stopsAtRecipient;
    boolean wasGreeted;
    boolean awaitsGreeting;
    Stage stage = Stage.SENDER;
    @Nullable String complaint;

    Session(MailServer server) {
      super(server.session, null);
    }

    /** Whether the server has hung up, or asked for a later try. */
    boolean wasPutOff() {
      return getLastReturnCode() <= 0
          || getLastReturnCode() / 100 == 4
          || (complaint != null && complaint.startsWith("4"));
    }

    @Override
    protected void rcptTo() throws MessagingException {
      stage = Stage.RECIPIENT;
      super.rcptTo();
      stage = Stage.BODY;
      if (stopsAtRecipient) {
        throw new MessagingException("no message was to follow");
      }
    }

    @Override
    protected void finishData() throws IOException, MessagingException {
      try {
        beforeDot.run();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      stage = Stage.DOT;
      super.finishData();
    }

    @Override
    protected int readServerResponse() throws MessagingException {
      if (stage == Stage.DOT) {
        stage = Stage.ANSWER;
      }
      awaitsGreeting = !wasGreeted;
      int code = super.readServerResponse();
      wasGreeted |= code > 0;
      awaitsGreeting = !wasGreeted;
      if (complaint == null && code >= 400 && code < 600) {
        complaint = SafeText.blanked(getLastServerResponse()).strip();
      }
      return code;
    }
  }

  /** Throws if the server cannot be reached, or refuses the login. */
  void connect() throws IOException {
    var _ = session();
  }

  /** Whether its last attempt to connect failed. */
  boolean wasTurnedAway() {
    return turnedAway;
  }

  private Session session() throws IOException {
    if (open != null) {
      return open;
    }
    Session fresh = new Session(server);
    turnedAway = true;
    try {
      server.connect(fresh);
    } catch (MessagingException e) {
      if (e instanceof AuthenticationFailedException && !fresh.wasPutOff()) {
        String advice =
            server.usesToken()
                ? "\nThe token may have expired, or be for another user. Renew it, and run this again."
                : "";
        throw new IllegalStateException(
            server.address + " refused the login: " + reason(e) + advice, e);
      }
      throw new IOException(
          "cannot use " + server.address + ": " + reason(e) + portAdvice(fresh, e), e);
    }
    open = fresh;
    if (fresh.wasPutOff()) {
      // After a deferred EHLO the library goes on without logging in.
      String complaint = fresh.complaint;
      close();
      throw new IOException("cannot use " + server.address + ": " + complaint);
    }
    turnedAway = false;
    return fresh;
  }

  /** A port that starts with TLS never greets in the clear, and any other fails a handshake. */
  private String portAdvice(Session failed, MessagingException e) {
    String place = server.address.getRawAuthority();
    if (server.startsWithTls()) {
      return e.getCause() instanceof SSLException tls && !(tls instanceof SSLHandshakeException)
          ? ". If that port uses STARTTLS, give it as smtp://" + place
          : "";
    }
    return failed.awaitsGreeting
        ? ". It sent no greeting. If that port starts with TLS, give it as smtps://" + place
        : "";
  }

  /** Throws IOException if there is no connection, and then nothing was sent. */
  Attempt send(MimeMessage message, Commit beforeDot) throws IOException {
    return attempt(message, beforeDot, false);
  }

  /**
   * Names the sender and the recipient, and sends nothing. It ends as sent if both are accepted.
   */
  Attempt offer(MimeMessage message) throws IOException {
    return attempt(message, () -> {}, true);
  }

  private Attempt attempt(MimeMessage message, Commit beforeDot, boolean stopsAtRecipient)
      throws IOException {
    Session session = session();
    session.stopsAtRecipient = stopsAtRecipient;
    session.beforeDot = beforeDot;
    session.stage = Stage.SENDER;
    session.complaint = null;
    String recipient = "";
    try {
      Address[] to = message.getAllRecipients();
      recipient = ((InternetAddress) to[0]).getAddress();
      session.sendMessage(message, to);
      return new Attempt(Ending.SENT, "");
    } catch (MessagingException e) {
      String complaint = session.complaint;
      Stage stage = session.stage;
      boolean refused = complaint != null && complaint.startsWith("5");
      if (!refused || stage != Stage.RECIPIENT || !session.isConnected()) {
        close();
      }
      if (stopsAtRecipient && stage == Stage.BODY) {
        return new Attempt(Ending.SENT, "");
      }
      if (complaint == null) {
        return new Attempt(stage == Stage.ANSWER ? Ending.UNKNOWN : Ending.DEFERRED, reason(e));
      }
      SmtpCause cause =
          switch (stage) {
            case SENDER -> SmtpCause.SENDER;
            case RECIPIENT -> SmtpCause.ofRecipientStep(complaint, server.sender(), recipient);
            case BODY, DOT, ANSWER -> SmtpCause.SERVER;
          };
      if (refused && cause == SmtpCause.SENDER) {
        throw new IllegalStateException(
            "%s refused the sender: %s. Check --from, and your quota."
                .formatted(server.address, complaint),
            e);
      }
      return new Attempt(refused ? Ending.REFUSED : Ending.DEFERRED, cause, complaint);
    }
  }

  private static String reason(Throwable e) {
    Throwable cause = e.getCause();
    return cause != null && cause.getMessage() != null
        ? reason(cause)
        : SafeText.blanked(String.valueOf(e.getMessage())).strip();
  }

  @Override
  public void close() {
    Session session = open;
    open = null;
    try {
      if (session != null) {
        session.close();
      }
    } catch (MessagingException e) {
      // Every message on it has its ending already, and the socket is closed all the same.
    }
  }
}
