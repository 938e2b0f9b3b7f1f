package org.quorate.organiser.desk;

import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Map;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.quorate.organiser.desk.DeskBook.Act;
import org.quorate.organiser.desk.DeskBook.Allowance;
import org.quorate.organiser.mail.SingleMails;
import org.quorate.organiser.members.MemberIds;
import org.quorate.organiser.registrar.DeskRefusal;
import org.quorate.organiser.registrar.Holder;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * "Send my code again", for members. The register holds no code that was sent, so she gets a new
 * one. Asking only mails a link to her address on file, and her code stands until that is used. The
 * answer is the same for everyone, and is sent before the register is read.
 */
final class LostCodePages implements WebFront.Pages, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(LostCodePages.class);
  private static final Duration LINK_LIFE = Duration.ofHours(1);
  private static final int TRIES_FROM_AN_ADDRESS = 20;
  private static final int LINKS_A_DAY = 3;
  private static final int CODES_A_DAY = 2;
  private static final int MOST_WAITING = 1000;

  private final Casework work;
  private final URI address;
  private final InstantSource clock;
  private final Attempts attempts;
  private final FormSeal seal = new FormSeal();
  private final ThreadPoolExecutor mailing =
      new ThreadPoolExecutor(2, 2, 0, TimeUnit.SECONDS, new ArrayBlockingQueue<>(MOST_WAITING));

  /** {@code address} is where members reach these pages. */
  LostCodePages(Casework work, URI address, InstantSource clock) {
    this.work = work;
    this.address = address;
    this.clock = clock;
    attempts = new Attempts(TRIES_FROM_AN_ADDRESS, clock);
  }

  @Override
  public void serve(PageCall call) throws IOException {
    switch (call.route()) {
      case "GET /" -> {
        call.model.put("asks", true);
        call.show("lost_code");
      }
      case "POST /" -> ask(call);
      case "GET /confirm", "POST /confirm" -> confirm(call);
      default -> say(call, 404, "no_page");
    }
  }

  private static void say(PageCall call, int status, String key) throws IOException {
    call.model.put(status == 200 ? "news" : "problem", call.words.get(key));
    call.show(status, "lost_code");
  }

  private void ask(PageCall call) throws IOException {
    if (!attempts.allow(call.from(), "") || mailing.getQueue().remainingCapacity() == 0) {
      say(call, 429, "try_later");
      return;
    }
    say(call, 200, "link_sent");
    String typed = call.field("who");
    mailing.execute(() -> mailLinks(typed));
  }

  private void mailLinks(String typed) {
    try {
      for (Holder member : work.live().search(typed).members()) {
        boolean named =
            member.email().equalsIgnoreCase(typed)
                || MemberIds.likeness(member.id()).equals(MemberIds.likeness(typed));
        if (named && member.hasCode() && SingleMails.canReach(member.email())) {
          mailLink(member);
        }
      }
    } catch (IOException | IllegalStateException e) {
      LOG.warn("a member's link was not sent", e);
    }
  }

  private void mailLink(Holder member) throws IOException {
    String until = String.valueOf(clock.instant().plus(LINK_LIFE).toEpochMilli());
    URI link =
        address.resolve(
            "/confirm?id=%s&until=%s&seal=%s"
                .formatted(
                    PageCall.encoded(member.id()),
                    until,
                    outer(until, member.id()) + seal.of(until, member)));
    try {
      work.book()
          .change(
              "",
              Act.SEND_LINK,
              member.id(),
              new Allowance("links " + member.id(), LINKS_A_DAY),
              () ->
                  DeskRefusal.unless(
                      work.tell(member, "link_mail", member.name() + "\n" + link),
                      DeskRefusal.Reason.NO_EMAIL));
    } catch (DeskRefusal refusal) {
      LOG.debug("a member's link was not sent: {}", refusal.reason);
    }
  }

  /** The first half of a link's seal, which is checked before a look-up whose time could tell. */
  private String outer(String until, String id) {
    return seal.of("link " + until, id);
  }

  /** The seal covers her code and her address, so a link works once, and not after a correction. */
  private void confirm(PageCall call) throws IOException {
    String until = call.field("until");
    String given = call.field("seal");
    String outer = outer(until, call.field("id"));
    Holder member =
        FormSeal.same(outer, given.substring(0, given.length() / 2))
            ? work.live()
                .find(call.field("id"))
                .filter(one -> FormSeal.same(outer + seal.of(until, one), given))
                .orElse(null)
            : null;
    if (member == null || clock.millis() > Long.parseLong(until)) {
      say(call, 403, "link_dead");
    } else if (call.route().startsWith("GET ")) {
      // A mail scanner follows links, so only the button changes anything.
      call.model.put(
          "confirms", Map.of("id", member.id(), "until", until, "seal", call.field("seal")));
      call.show("lost_code");
    } else {
      replace(call, member);
    }
  }

  private void replace(PageCall call, Holder member) throws IOException {
    try {
      work.book()
          .change(
              "",
              Act.NEW_CODE,
              member.id(),
              new Allowance("codes " + member.id(), CODES_A_DAY),
              () -> work.replaceAndMail(member));
    } catch (IOException | IllegalArgumentException | IllegalStateException e) {
      boolean voted =
          e instanceof DeskRefusal refusal && refusal.reason == DeskRefusal.Reason.HAS_VOTED;
      say(call, 409, voted ? "has_voted" : "try_later");
      return;
    }
    say(call, 200, "code_sent");
  }

  @Override
  public void close() {
    mailing.close();
  }
}
