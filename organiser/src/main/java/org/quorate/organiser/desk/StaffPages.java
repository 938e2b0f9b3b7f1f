package org.quorate.organiser.desk;

import java.io.IOException;
import java.time.InstantSource;
import java.util.Optional;
import java.util.Set;

/** Lets staff in, and sends each request to its page if her role allows it. */
final class StaffPages implements WebFront.Pages {
  private static final String COOKIE = "staff";

  /** The words that a redirect may ask for. */
  private static final Set<String> NEWS =
      Set.of("code_sent", "asked", "corrected", "corrected_untold", "declined");

  private final SignIns signIns;
  private final FormSeal seal = new FormSeal();
  private final ClerkPages clerk;
  private final OfficerPages officer;

  StaffPages(Casework work, OfficerPages officer, InstantSource clock) {
    this.officer = officer;
    signIns = new SignIns(work.book(), clock);
    clerk = new ClerkPages(work, seal);
  }

  @Override
  public void serve(PageCall call) throws IOException {
    String cookie = call.cookie(COOKIE);
    Staff staff = signIns.find(cookie).orElse(null);
    if (call.route().equals("POST /sign-in")) {
      signIn(call);
      return;
    }
    boolean reads = call.route().startsWith("GET ");
    String token = seal.of("form", cookie);
    if (staff == null || !(reads || FormSeal.same(token, call.field("token")))) {
      if (!reads) {
        call.model.put("problem", call.words.get("signed_out"));
      }
      call.show(call.route().equals("GET /") ? 200 : 403, "sign_in");
      return;
    }
    call.model.put("staff", staff.name());
    call.model.put("isOfficer", staff.isOfficer());
    call.model.put("token", token);
    if (NEWS.contains(call.field("news"))) {
      call.model.put("news", call.words.get(call.field("news")));
    }
    clerk.fillFrame(call);
    try {
      route(call, staff, cookie);
    } catch (IOException | IllegalArgumentException | IllegalStateException e) {
      call.show(call.explain(e), "help_desk");
    }
  }

  private void signIn(PageCall call) throws IOException {
    Optional<String> cookie =
        signIns.signIn(call.field("name"), call.field("password"), call.from());
    if (cookie.isPresent()) {
      call.setCookie(COOKIE, cookie.get());
      call.redirect("/");
    } else {
      call.model.put("problem", call.words.get("wrong_password"));
      call.show(403, "sign_in");
    }
  }

  private void route(PageCall call, Staff staff, String cookie) throws IOException {
    switch (call.route()) {
      case "GET /", "POST /" -> clerk.search(call, staff);
      case "GET /member" -> clerk.member(call, staff, 200);
      case "POST /new-code" -> clerk.sendNewCode(call, staff);
      case "POST /correct" -> clerk.askCorrection(call, staff);
      case "GET /add" -> clerk.newcomer(call, 200);
      case "POST /add" -> clerk.askAddition(call, staff);
      case "GET /approvals" -> clerk.approvals(call, staff);
      case "POST /approve" -> clerk.approve(call, staff);
      case "POST /decline" -> clerk.decline(call, staff);
      case "POST /sign-out" -> {
        signIns.signOut(staff, cookie);
        call.redirect("/");
      }
      case String route when route.equals("GET /overview") && staff.isOfficer() ->
          officer.overview(call);
      case String route when route.equals("GET /log") && staff.isOfficer() -> officer.log(call);
      default -> {
        call.model.put("problem", call.words.get("no_page"));
        call.show(404, "help_desk");
      }
    }
  }
}
