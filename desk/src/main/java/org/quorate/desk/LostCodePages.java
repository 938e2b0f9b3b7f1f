package org.quorate.desk;

import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.quorate.desk.StaffStore.Act;
import org.quorate.desk.StaffStore.Allowance;
import org.quorate.group.Entropy;
import org.quorate.memberlist.MailAddress;
import org.quorate.memberlist.MemberIds;
import org.quorate.protocol.definition.Definition;
import org.quorate.registrar.CodeState;
import org.quorate.registrar.DeskRefusal;
import org.quorate.registrar.MemberRow;
import org.quorate.registrar.changes.Amender;
import org.quorate.registrar.store.Database;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * "Send my code again", for members. The register holds no code that was sent, so she gets a new
 * one. Asking only mails a link to her address on file, and her code stands until that is used. The
 * answer is the same for everyone, and is sent before the register is read. With a {@link Portal}
 * she can sign in there instead, and go straight to her ballot.
 */
final class LostCodePages implements WebFront.Pages, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(LostCodePages.class);
  private static final Duration LINK_LIFE = Duration.ofHours(1);
  private static final Duration SIGN_IN_LIFE = Duration.ofMinutes(10);
  private static final String COOKIE = "portal";
  private static final int TRIES_FROM_AN_ADDRESS = 20;
  private static final int LINKS_A_DAY = 3;
  private static final int MOST_WAITING = 1000;

  private final ClerkActions work;
  private final URI address;
  private final @Nullable Portal portal;
  private final Attempts attempts;
  private final Attempts presses;
  private final MailRetries retries = new MailRetries();
  private final MemberPasses byMail;
  private final MemberPasses byPortal;
  private final ThreadPoolExecutor mailing =
      new ThreadPoolExecutor(2, 2, 0, TimeUnit.SECONDS, new ArrayBlockingQueue<>(MOST_WAITING));

  /** {@code address} is where members reach these pages. */
  LostCodePages(ClerkActions work, URI address, @Nullable Portal portal, InstantSource clock) {
    this.work = work;
    this.address = address;
    this.portal = portal;
    byMail = new MemberPasses(work.live(), LINK_LIFE);
    byPortal = new MemberPasses(work.live(), SIGN_IN_LIFE);
    attempts = new Attempts(TRIES_FROM_AN_ADDRESS, clock);
    presses = new Attempts(TRIES_FROM_AN_ADDRESS, clock);
  }

  @Override
  public Optional<Definition> election() {
    return Optional.of(work.live().definition());
  }

  @Override
  public void serve(PageCall call) throws IOException {
    if (work.hasClosed() && call.path().equals("/")) {
      say(call, 410, "closed");
      return;
    }
    switch (call.route()) {
      case "GET /" -> {
        call.model.put("asks", true);
        call.model.put("hasPortal", portal != null);
        call.show("lost_code");
      }
      case "POST /" -> ask(call);
      case "GET /confirm", "POST /confirm" -> confirm(call);
      case "POST /vote" -> vote(call);
      case String route when portal != null && route.equals("GET /portal") -> sendTo(call, portal);
      case String route
          when portal != null && !call.isHead() && route.equals("GET " + Portal.RETURN_PATH) ->
          welcome(call, portal);
      default -> say(call, 404, "no_page");
    }
  }

  private static void say(PageCall call, int status, String key) throws IOException {
    call.model.put(status == 200 ? "news" : "problem", call.words.get(key));
    call.show(status, "lost_code");
  }

  private static void sendTo(PageCall call, Portal portal) throws IOException {
    // Another tab may be signing in under the cookie that she has.
    String cookie =
        call.cookie(COOKIE).matches("[0-9a-f]{64}")
            ? call.cookie(COOKIE)
            : HexFormat.of().formatHex(Entropy.bytes(32));
    Optional<URI> page = portal.signInPage(cookie);
    if (page.isEmpty()) {
      sayOfPortal(call, 503, "portal_down");
      return;
    }
    call.setCookieForReturn(COOKIE, cookie);
    call.redirect(page.get().toASCIIString());
  }

  private static void sayOfPortal(PageCall call, int status, String key) throws IOException {
    call.model.put("signsInAgain", true);
    say(call, status, key);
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

  private List<MemberRow> named(String typed) throws IOException {
    Optional<String> address = MailAddress.typed(typed);
    return work.live().search(typed).members().stream()
        .filter(
            member ->
                address.filter(member.email()::equalsIgnoreCase).isPresent()
                    || MemberIds.likeness(member.id()).equals(MemberIds.likeness(typed)))
        .toList();
  }

  private void mailLinks(String typed) {
    try {
      for (MemberRow member : named(typed)) {
        try {
          mailLink(member.id());
        } catch (DeskRefusal refusal) {
          retries.after(refusal, "link " + member.id(), () -> mailLink(member.id()));
        }
      }
    } catch (IOException | IllegalStateException e) {
      LOG.warn("a member's link was not sent", e);
    }
  }

  private void mailLink(String id) throws IOException {
    MemberRow member = work.member(id);
    if (work.obstacle(member).isPresent()) {
      return;
    }
    Map<String, String> pass = byMail.issue(member);
    URI link =
        address.resolve(
            "/confirm?id=%s&until=%s&seal=%s"
                .formatted(PageCall.encoded(member.id()), pass.get("until"), pass.get("seal")));
    Database.Work mail =
        () ->
            DeskRefusal.unless(
                work.tell(member, "link_mail", member.name() + "\n" + link, false),
                DeskRefusal.Reason.NO_EMAIL);
    try {
      work.book()
          .change(
              "",
              Act.SEND_LINK,
              id,
              Allowance.daily("links " + id, LINKS_A_DAY).exceptFailures(),
              mail);
    } catch (DeskRefusal refusal) {
      if (refusal.reason != DeskRefusal.Reason.OVER_LIMIT) {
        throw refusal;
      }
      // Anyone can ask in her name, so she is refused only while a link that she was sent works.
      work.book()
          .change(
              "",
              Act.SEND_LINK,
              id,
              Allowance.inAll("link " + byMail.series(member), 1).exceptFailures(),
              mail);
    }
  }

  private void confirm(PageCall call) throws IOException {
    MemberRow member = byMail.holder(call).orElse(null);
    if (member == null) {
      say(call, 403, "link_dead");
    } else if (call.route().startsWith("GET ")) {
      // A mail scanner follows links, so only the button changes anything.
      call.model.put(
          "confirms",
          Map.of("id", member.id(), "until", call.field("until"), "seal", call.field("seal")));
      call.show("lost_code");
    } else if (replace(call, Act.NEW_CODE, member, () -> work.replaceAndMail(member))) {
      say(call, 200, "code_sent");
    }
  }

  /** Any site can send her browser through the portal, so here too it takes a button. */
  private void welcome(PageCall call, Portal from) throws IOException {
    if (!attempts.allow(call.from(), COOKIE)) {
      say(call, 429, "try_later");
      return;
    }
    Optional<String> id = Optional.empty();
    try {
      id = from.memberId(call.cookie(COOKIE), call.field("state"), call.field("code"));
    } catch (IOException e) {
      LOG.warn("a sign-in at the portal failed: {}", e.getMessage());
    }
    if (id.isEmpty()) {
      sayOfPortal(call, 403, "portal_failed");
      return;
    }
    attempts.forget(call.from(), COOKIE);
    MemberRow member = work.live().find(id.get()).filter(MemberRow::hasCode).orElse(null);
    if (member == null) {
      say(call, 403, "not_on_roll");
      return;
    }
    call.model.put("votes", byPortal.issue(member));
    call.model.put("heading", member.name().isEmpty() ? member.id() : member.name());

    call.show("lost_code");
  }

  private void vote(PageCall call) throws IOException {
    MemberRow member = byPortal.holder(call).orElse(null);
    List<Amender.NewCode> made = new ArrayList<>();
    if (member == null) {
      sayOfPortal(call, 403, "portal_failed");
    } else if (replace(call, Act.PORTAL_CODE, member, () -> made.add(work.replaceToShow(member)))) {
      Amender.NewCode fresh = made.getFirst();
      String link = work.mails().linkTo(fresh);
      call.leadOnTo(link);
      call.model.put("ballot", link);
      call.model.put("heading", call.words.get("to_ballot"));
      try {
        call.show("lost_code");
      } finally {
        mailToo(fresh);
      }
    }
  }

  /** So she can come back, and hears if it was not she who signed in. */
  void mailToo(Amender.NewCode shown) throws IOException {
    try {
      work.mailShown(shown);
    } catch (DeskRefusal refusal) {
      retries.after(refusal, "shown " + shown.holder().index(), () -> work.mailShown(shown));
    }
  }

  /** Tells her if it fails. */
  private boolean replace(PageCall call, Act act, MemberRow member, Database.Work replacing)
      throws IOException {
    if (!presses.allow(call.from(), member.id())) {
      say(call, 429, "try_later");
      return false;
    }
    try {
      work.book().change("", act, member.id(), work.ownCodes(member.id()), replacing);
      presses.forget(call.from(), member.id());
      return true;
    } catch (DeskRefusal refusal) {
      refuse(call, member, wordsFor(refusal.reason));
    } catch (IllegalArgumentException | IllegalStateException nothingChanged) {
      refuse(call, member, "try_later");
    } catch (IOException mayYetBeLogged) {
      refuse(call, member, "code_in_doubt");
    }
    return false;
  }

  private static String wordsFor(DeskRefusal.Reason reason) {
    return switch (reason) {
      case HAS_VOTED -> "has_voted";
      case OVER_LIMIT -> "codes_used_up";
      case MAIL_DOWN, NO_EMAIL -> "cannot_mail_you";
      case NOT_TAKEN, NOT_MAILED -> "code_delayed";
      default -> "try_later";
    };
  }

  private void refuse(PageCall call, MemberRow member, String key) throws IOException {
    boolean voted = work.live().stateOf(member).equals(Optional.of(CodeState.VOTED));
    say(call, 409, voted ? "has_voted" : key);
  }

  @Override
  public void close() {
    mailing.close();
    retries.close();
  }
}
