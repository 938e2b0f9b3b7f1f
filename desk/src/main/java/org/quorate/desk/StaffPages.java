package org.quorate.desk;

import java.io.IOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Semaphore;
import org.apache.commons.io.IOUtils;
import org.jspecify.annotations.Nullable;
import org.quorate.mail.VotingState;
import org.quorate.protocol.definition.Definition;

/** Lets staff in, and sends each request to its page if her role allows it. */
final class StaffPages implements WebFront.Pages {
  private static final String COOKIE = "staff";
  private static final int UPLOAD_MEBIBYTES = 1024;

  /** Anyone can send a form with no sign-in, so few are read at once, and no large one. */
  private static final int SIGNED_OUT_MEBIBYTES = 16;

  private static final int SIGNED_OUT_FORMS = 4;

  /** The words that a redirect may ask for. */
  private static final Set<String> NEWS =
      Set.of("code_sent", "asked", "corrected", "corrected_untold", "declined", "saved");

  /** The pages that need the register. */
  record AboutMembers(ClerkPages clerk, OfficerPages officer) {}

  private final BookJournal journal;
  private final SignIns signIns;
  private final FormSeal seal = new FormSeal();
  private final StaffListPage staffList;
  private final RepeatedPosts posts;
  private final KeptTyping typing;
  private final Semaphore signedOutForms = new Semaphore(SIGNED_OUT_FORMS);

  /** Null until the codes are out. */
  volatile @Nullable AboutMembers members;

  /** Null unless this desk prepares the election too. */
  volatile @Nullable PreparationPages preparation;

  StaffPages(StaffStore book, BookJournal journal, InstantSource clock) {
    this.journal = journal;
    signIns = new SignIns(book, clock);
    staffList = new StaffListPage(book, journal, new RecentValues<>(Duration.ofMinutes(10), clock));
    posts = new RepeatedPosts(clock);
    typing = new KeptTyping(clock);
  }

  @Override
  public Optional<Definition> election() {
    return Optional.ofNullable(members).map(open -> open.officer.live().definition());
  }

  /** What the board last showed. Empty until the codes are out. */
  Optional<VotingState> voting() {
    return Optional.ofNullable(members).map(open -> open.clerk.work().voting());
  }

  @Override
  public void serve(PageCall call) throws IOException {
    Staff staff = signIns.find(call.cookie(COOKIE)).orElse(null);
    if (call.route().equals("POST /sign-in")) {
      signIn(call);
    } else if (staff == null) {
      serveSignedOut(call);
    } else {
      PreparationPages preparing = staff.role() == Staff.Role.ORGANISER ? preparation : null;
      try (PostedFiles _ =
          preparing == null ? null : call.readFiles(preparing.folder.uploads, UPLOAD_MEBIBYTES)) {
        if (call.route().startsWith("GET ") || FormSeal.same(token(call), call.field("token"))) {
          posts.once(call, call.cookie(COOKIE), () -> serveOrExplain(call, staff, preparing));
        } else {
          askToSignIn(call);
        }
      } catch (IllegalArgumentException unread) {
        fillFrame(call, staff);
        int status = call.explain(unread);
        if (preparing == null || !preparing.showAgain(call, status)) {
          call.show(status, "help_desk");
        }
      }
    }
  }

  private void serveSignedOut(PageCall call) throws IOException {
    PreparationPages preparing = preparation;
    if (preparing != null && signedOutForms.tryAcquire()) {
      try {
        IOUtils.close(call.readFiles(preparing.folder.uploads, SIGNED_OUT_MEBIBYTES));
      } catch (IllegalArgumentException unread) {
        call.model.put("detail", String.valueOf(unread.getMessage()));
      } finally {
        signedOutForms.release();
      }
    }
    if (call.route().equals("POST /sign-out")) {
      call.redirect("/");
    } else {
      askToSignIn(call);
    }
  }

  private void serveOrExplain(PageCall call, Staff staff, @Nullable PreparationPages preparing)
      throws IOException {
    if (typing.restore(call, staff.name()) && !call.path().equals("/")) {
      call.markUnsaved();
    }
    try {
      dispatch(call, staff, preparing);
    } catch (IOException | IllegalArgumentException | IllegalStateException e) {
      fillFrame(call, staff);
      call.show(call.explain(e), "help_desk");
    }
  }

  private void dispatch(PageCall call, Staff staff, @Nullable PreparationPages preparing)
      throws IOException {
    AboutMembers open = members;
    boolean isOrganiser = staff.role() == Staff.Role.ORGANISER;
    fillFrame(call, staff);
    if (call.route().equals("POST /sign-out")) {
      signIns.signOut(staff, call.cookie(COOKIE));
      call.redirect("/");
    } else if (isOrganiser && call.path().startsWith("/staff")) {
      routeStaffList(call, staff);
    } else if (preparing != null && call.path().startsWith(PreparationPages.PATH)) {
      if (!preparing.serve(call, staff)) {
        refuse(call, "no_page");
      }
    } else if (open != null && call.route().equals("POST /")) {
      // A browser can go back to this address, and its history does not hold whom she looked for.
      call.redirect(typing.addressOf(typing.keep(call, staff.name()), staff.name()));
    } else if (open != null) {
      route(call, staff, open.clerk, open.officer);
    } else if (preparing != null) {
      call.redirect(PreparationPages.PATH + "members");
    } else {
      refuse(call, preparation == null ? "starting" : "not_open");
    }
  }

  private String token(PageCall call) {
    return seal.of("form", call.cookie(COOKIE));
  }

  private void fillFrame(PageCall call, Staff staff) {
    AboutMembers open = members;
    boolean isOrganiser = staff.role() == Staff.Role.ORGANISER;
    call.model.put("staff", staff.name());
    call.model.put("isOfficer", staff.isOfficer());
    call.model.put("isOrganiser", isOrganiser);
    call.model.put("prepares", isOrganiser && preparation != null);
    call.model.put("isOpen", open != null);
    call.model.put("token", token(call));
    if (call.isPost()) {
      call.linkLanguagesTo(KeptTyping.pageOf(call), "id=" + PageCall.encoded(call.field("id")));
    }
    if (NEWS.contains(call.field("news"))) {
      call.model.put("news", call.words.get(call.field("news")));
    }
    if (open != null) {
      open.clerk.fillFrame(call);
      call.model.put("problems", open.officer.problems());
    }
  }

  private void askToSignIn(PageCall call) throws IOException {
    String typed =
        call.isPost()
            ? typing.keep(call, call.field(KeptTyping.TYPIST))
            : call.field(KeptTyping.FIELD);
    call.model.put(KeptTyping.FIELD, typed);
    if (call.isPost()) {
      // The field is this tab's own. The cookie serves if she loads the page anew.
      call.setCookie(KeptTyping.FIELD, typed);
      call.model.put("problem", call.words.get("signed_out"));
    }
    call.show(call.route().equals("GET /") ? 200 : 403, "sign_in");
  }

  private void signIn(PageCall call) throws IOException {
    if (!journal.vouchesFor(call.field("name"))) {
      refuseSignIn(call, 503, "not_compared");
      return;
    }
    Optional<String> cookie =
        signIns.signIn(call.field("name"), call.field("password"), call.from());
    if (cookie.isPresent()) {
      call.setCookie(COOKIE, cookie.get());
      String typed = call.field(KeptTyping.FIELD);
      String name = Staff.plain(call.field("name"));
      String waiting = call.cookie(KeptTyping.FIELD);
      if (typing.isOf(waiting, name)) {
        call.setCookie(KeptTyping.FIELD, "");
      }
      call.redirect(typing.addressOf(typed.isEmpty() ? waiting : typed, name));
    } else {
      refuseSignIn(call, 403, "wrong_password");
    }
  }

  private static void refuseSignIn(PageCall call, int status, String words) throws IOException {
    call.model.put(KeptTyping.FIELD, call.field(KeptTyping.FIELD));
    call.model.put("problem", call.words.get(words));
    call.show(status, "sign_in");
  }

  private void routeStaffList(PageCall call, Staff staff) throws IOException {
    try {
      switch (call.route()) {
        case "POST /staff" -> staffList.add(call, staff);
        case "POST /staff/remove" -> staffList.remove(call, staff);
        default -> staffList.show(call, staff, 200);
      }
    } catch (IllegalArgumentException e) {
      staffList.show(call, staff, call.explain(e));
    }
  }

  private static void route(PageCall call, Staff staff, ClerkPages clerk, OfficerPages officer)
      throws IOException {
    switch (call.route()) {
      case "GET /" -> clerk.search(call, staff);
      case "GET /member" -> clerk.member(call, staff, 200);
      case "POST /new-code" -> clerk.sendNewCode(call, staff);
      case "POST /correct" -> clerk.askCorrection(call, staff);
      case "GET /add" -> clerk.newcomer(call, 200);
      case "POST /add" -> clerk.askAddition(call, staff);
      case "GET /approvals" -> clerk.approvals(call, staff);
      case "POST /approve" -> clerk.approve(call, staff);
      case "POST /decline" -> clerk.decline(call, staff);
      case String route when route.equals("GET /overview") && staff.isOfficer() ->
          officer.overview(call);
      case String route when route.equals("GET /log") && staff.isOfficer() -> officer.log(call);
      default -> refuse(call, "no_page");
    }
  }

  private static void refuse(PageCall call, String words) throws IOException {
    call.model.put("problem", call.words.get(words));
    call.show(404, "help_desk");
  }
}
