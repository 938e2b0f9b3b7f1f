package org.quorate.mail;

import jakarta.mail.MessagingException;
import jakarta.mail.internet.MimeMessage;
import java.io.IOException;
import java.net.URI;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.Semaphore;
import org.quorate.registrar.DeskRefusal;
import org.quorate.registrar.DeskRefusal.Reason;
import org.quorate.registrar.MemberRow;
import org.quorate.registrar.changes.Amender;
import org.quorate.registrar.issue.Links;

/** Mails one member at a time, for the help desk. Any thread may use it. */
public final class SingleMails {
  /** Mail servers turn a sender away who opens many more. */
  private static final int CONNECTIONS = 8;

  private final MailServer server;
  private final Messages messages;
  public final URI site;
  private final Semaphore room = new Semaphore(CONNECTIONS, true);

  /**
   * Checks the site, and the templates against the {@code headings} of the list's other columns.
   */
  public SingleMails(MailServer server, Messages messages, URI site, List<String> headings) {
    this.server = server;
    this.messages = messages;
    this.site = site;
    var _ = links();
    Set<String> keys = new Columns(headings).keys();
    keys.addAll(List.of("email", "code", "link"));
    messages.requireOnly(keys);
  }

  private Links links() {
    return new Links(site, messages.definition.wordings());
  }

  public String linkTo(Amender.NewCode fresh) {
    return links().to(fresh.code(), fresh.holder().language());
  }

  public static boolean canReach(String address) {
    return MailServer.fault(address).isEmpty();
  }

  /** Asks whether the server takes her address, and sends nothing. */
  public void requireRecipient(MemberRow member) {
    requireSent(offer(member));
  }

  /**
   * Fails unless the server takes an address that is not hers: {@code other}, or else the sender's.
   * A server that calls every mailbox full has said nothing of hers.
   */
  public void requireOtherRecipient(MemberRow member, String other) {
    boolean isOther = canReach(other) && !other.equalsIgnoreCase(member.email());
    SmtpConnection.Attempt attempt =
        offer(MemberRow.named(member.id(), "", isOther ? other : server.sender()));
    if (attempt.ending() != SmtpConnection.Ending.SENT) {
      throw mailDown(attempt);
    }
  }

  private SmtpConnection.Attempt offer(MemberRow member) {
    return attempt(member, new MessageText(Locale.ENGLISH, "", ""), SmtpConnection::offer);
  }

  /**
   * Call it before her code is revoked, so that a server that takes no mail costs her nothing. It
   * sends a whole message, since many servers tell of a spent quota only at a message's end.
   *
   * @param needsMailbox false if she gets the code another way too, so that her mailbox may be full
   *     or gone
   */
  public void announce(
      MemberRow member, Locale language, String subject, String body, boolean needsMailbox) {
    SmtpConnection.Attempt attempt = attempt(member, new MessageText(language, subject, body));
    if (needsMailbox || !isFullOrGone(attempt)) {
      requireSent(attempt);
    }
  }

  private static void requireSent(SmtpConnection.Attempt attempt) {
    if (attempt.ending() != SmtpConnection.Ending.SENT) {
      throw refusesHerAddress(attempt)
          ? new DeskRefusal(Reason.NO_EMAIL, attempt.reason())
          : mailDown(attempt);
    }
  }

  private static boolean refusesHerAddress(SmtpConnection.Attempt attempt) {
    return attempt.ending() == SmtpConnection.Ending.REFUSED && isFullOrGone(attempt);
  }

  private static DeskRefusal mailDown(SmtpConnection.Attempt attempt) {
    String advice =
        attempt.ending() == SmtpConnection.Ending.REFUSED && attempt.cause().mayBeRecipient()
            ? " (If her address is the cause, the registrar can change it with `quorate roll correct`.)"
            : "";
    return new DeskRefusal(Reason.MAIL_DOWN, attempt.reason() + advice);
  }

  private static boolean isFullOrGone(SmtpConnection.Attempt attempt) {
    return attempt.cause() == SmtpCause.FULL_OR_GONE;
  }

  /**
   * Sends the message that {@code mail send} would.
   *
   * @throws DeskRefusal with {@code NOT_TAKEN} if it is certain not to arrive, and {@code
   *     NOT_MAILED} if it may
   */
  public void sendCode(Amender.NewCode fresh, Instant deadline) {
    MemberRow member = fresh.holder();
    String link = linkTo(fresh);
    MessageText words =
        messages.words(
            messages.find(member.language()).orElse(messages.usual()),
            deadline,
            key ->
                switch (key) {
                  case "code" -> fresh.code();
                  case "link" -> link;
                  case "site" -> link.substring(0, link.indexOf('#'));
                  case "memberid" -> member.id();
                  case "name" -> member.name();
                  case "email" -> member.email();
                  default -> member.details().get(key);
                });
    SmtpConnection.Attempt attempt = attempt(member, words);
    if (attempt.ending() != SmtpConnection.Ending.SENT) {
      boolean mayArrive = attempt.ending() == SmtpConnection.Ending.UNKNOWN;
      throw new DeskRefusal(mayArrive ? Reason.NOT_MAILED : Reason.NOT_TAKEN, attempt.reason());
    }
  }

  /**
   * Sends a message with no code. Returns false if the server will never take mail for her.
   *
   * @param mustArrive whether it must arrive now or never. A lost answer is then a failure, and a
   *     mailbox that is full counts as refused
   */
  public boolean tell(
      MemberRow member, Locale language, String subject, String body, boolean mustArrive) {
    SmtpConnection.Attempt attempt = attempt(member, new MessageText(language, subject, body));
    if (attempt.ending() == SmtpConnection.Ending.SENT
        || (attempt.ending() == SmtpConnection.Ending.UNKNOWN && !mustArrive)) {
      return true;
    }
    if (mustArrive ? isFullOrGone(attempt) : refusesHerAddress(attempt)) {
      return false;
    }
    throw mailDown(attempt);
  }

  private SmtpConnection.Attempt attempt(MemberRow member, MessageText words) {
    return attempt(member, words, (connection, message) -> connection.send(message, () -> {}));
  }

  private interface Exchange {
    SmtpConnection.Attempt run(SmtpConnection connection, MimeMessage message) throws IOException;
  }

  private SmtpConnection.Attempt attempt(MemberRow member, MessageText words, Exchange exchange) {
    room.acquireUninterruptibly();
    try (SmtpConnection connection = new SmtpConnection(server)) {
      return exchange.run(
          connection, server.message(MailServer.mailbox(member.name(), member.email()), words));
    } catch (IOException | MessagingException | IllegalStateException e) {
      return new SmtpConnection.Attempt(
          SmtpConnection.Ending.DEFERRED, String.valueOf(e.getMessage()));
    } finally {
      room.release();
    }
  }
}
