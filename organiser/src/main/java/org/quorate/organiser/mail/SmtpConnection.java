package org.quorate.organiser.mail;

import jakarta.mail.AuthenticationFailedException;
import jakarta.mail.MessagingException;
import jakarta.mail.internet.MimeMessage;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.eclipse.angus.mail.smtp.SMTPAddressFailedException;
import org.eclipse.angus.mail.smtp.SMTPSendFailedException;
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

  record Attempt(Ending ending, String reason) {}

  interface Commit {
    void run() throws IOException;
  }

  private final MailServer server;
  private @Nullable Session open;

  SmtpConnection(MailServer server) {
    this.server = server;
  }

  /** A server takes a message at its final dot, so that is the moment to note on disk. */
  private static final class Session extends SMTPTransport {
    Commit beforeDot = () -> {};
    boolean dotSent;

    Session(MailServer server) {
      super(server.session, null);
    }

    @Override
    protected void finishData() throws IOException, MessagingException {
      try {
        beforeDot.run();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      dotSent = true;
      super.finishData();
    }
  }

  /** Throws if the server cannot be reached, or refuses the login. */
  void connect() throws IOException {
    var _ = session();
  }

  private Session session() throws IOException {
    if (open != null) {
      return open;
    }
    Session fresh = new Session(server);
    try {
      fresh.connect(server.address.getHost(), server.user, server.password);
    } catch (AuthenticationFailedException e) {
      throw new IllegalStateException(server.address + " refused the login: " + reason(e), e);
    } catch (MessagingException e) {
      throw new IOException("cannot use " + server.address + ": " + reason(e), e);
    }
    open = fresh;
    return fresh;
  }

  /** Throws IOException if there is no connection, and then nothing was sent. */
  Attempt send(MimeMessage message, Commit beforeDot) throws IOException {
    Session session = session();
    session.beforeDot = beforeDot;
    session.dotSent = false;
    try {
      session.sendMessage(message, message.getAllRecipients());
      return new Attempt(Ending.SENT, "");
    } catch (MessagingException e) {
      int code = code(e);
      boolean aboutRecipient = e.getNextException() instanceof SMTPAddressFailedException;
      if (!aboutRecipient || code < 500) {
        close();
      }
      if (code >= 500 && !aboutRecipient && !session.dotSent) {
        throw new IllegalStateException(server.address + " refused the sender: " + reason(e), e);
      }
      Ending ending =
          code >= 500
              ? Ending.REFUSED
              : code < 400 && session.dotSent ? Ending.UNKNOWN : Ending.DEFERRED;
      return new Attempt(ending, reason(e));
    }
  }

  private static int code(MessagingException e) {
    if (e.getNextException() instanceof SMTPAddressFailedException refused) {
      return refused.getReturnCode();
    }
    return e instanceof SMTPSendFailedException failed ? failed.getReturnCode() : -1;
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
