package org.quorate.desk;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Semaphore;
import org.apache.commons.io.IOUtils;
import org.quorate.protocol.definition.Definition;

/** Lets staff in, checks their forms, and serves the list of who may sign in. */
final class SignInPages implements WebFront.Pages {
  private static final String COOKIE = "staff";
  private static final int UPLOAD_MEBIBYTES = 1024;

  /** Anyone can send a form with no sign-in, so few are read at once, and no large one. */
  private static final int SIGNED_OUT_MEBIBYTES = 16;

  private static final int SIGNED_OUT_FORMS = 4;

  /** The words that a redirect may ask for. */
  private static final Set<String> NEWS =
      Set.of("code_sent", "asked", "corrected", "corrected_untold", "declined", "saved");

  /** The pages for those who have signed in. */
  interface Inside {
    void serve(PageCall call, Staff staff, KeptTyping typing) throws IOException;

    void fillFrame(PageCall call, Staff staff);

    /** Where an organiser's files go, if it takes any. */
    Optional<Path> uploads();

    /** As for {@link WebFront.Pages}. */
    default Optional<Definition> election() {
      return Optional.empty();
    }

    /** As for {@link WebFront.Pages}. */
    default String baseOf(String path) {
      return "";
    }

    /** Those of its pages that this request is for, ready to be served. */
    default Inside enter(PageCall call) throws IOException {
      return this;
    }

    /** Shows the page of a form that could not be read. Returns false if there is none. */
    default boolean showAgain(PageCall call, int status) throws IOException {
      return false;
    }
  }

  private final Inside inside;
  private final BookJournal journal;
  private final SignIns signIns;
  private final FormSeal seal = new FormSeal();
  private final StaffListPage staffList;
  private final RepeatedPosts posts;
  private final KeptTyping typing;
  private final Semaphore signedOutForms = new Semaphore(SIGNED_OUT_FORMS);

  SignInPages(StaffStore book, BookJournal journal, InstantSource clock, Inside inside) {
    this.inside = inside;
    this.journal = journal;
    signIns = new SignIns(book, clock);
    staffList = new StaffListPage(book, journal, new RecentValues<>(Duration.ofMinutes(10), clock));
    posts = new RepeatedPosts(clock);
    typing = new KeptTyping(clock);
  }

  @Override
  public Optional<Definition> election() {
    return inside.election();
  }

  @Override
  public String baseOf(String path) {
    return inside.baseOf(path);
  }

  @Override
  public void serve(PageCall call) throws IOException {
    Staff staff = signIns.find(call.cookie(COOKIE)).orElse(null);
    if (call.route().equals("POST /sign-in")) {
      signIn(call);
    } else if (staff == null) {
      serveSignedOut(call);
    } else {
      Path uploads = staff.role() == Staff.Role.ORGANISER ? inside.uploads().orElse(null) : null;
      try (PostedFiles _ = uploads == null ? null : call.readFiles(uploads, UPLOAD_MEBIBYTES)) {
        if (call.route().startsWith("GET ") || FormSeal.same(token(call), call.field("token"))) {
          posts.once(call, call.cookie(COOKIE), () -> serveOrExplain(call, staff));
        } else {
          askToSignIn(call);
        }
      } catch (IllegalArgumentException unread) {
        Inside pages = inside.enter(call);
        fillFrame(call, staff, pages);
        int status = call.explain(unread);
        if (uploads == null || !pages.showAgain(call, status)) {
          call.show(status, "help_desk");
        }
      }
    }
  }

  private void serveSignedOut(PageCall call) throws IOException {
    Optional<Path> uploads = inside.uploads();
    if (uploads.isPresent() && signedOutForms.tryAcquire()) {
      try {
        IOUtils.close(call.readFiles(uploads.get(), SIGNED_OUT_MEBIBYTES));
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

  private void serveOrExplain(PageCall call, Staff staff) throws IOException {
    if (typing.restore(call, staff.name()) && !call.path().equals("/")) {
      call.markUnsaved();
    }
    Inside pages = inside;
    try {
      if (call.route().equals("POST /sign-out")) {
        signIns.signOut(staff, call.cookie(COOKIE));
        call.redirect("/");
        return;
      }
      pages = inside.enter(call);
      fillFrame(call, staff, pages);
      if (staff.role() == Staff.Role.ORGANISER && call.path().startsWith("/staff")) {
        routeStaffList(call, staff);
      } else {
        pages.serve(call, staff, typing);
      }
    } catch (IOException | IllegalArgumentException | IllegalStateException e) {
      fillFrame(call, staff, pages);
      call.show(call.explain(e), "help_desk");
    }
  }

  private String token(PageCall call) {
    return seal.of("form", call.cookie(COOKIE));
  }

  private void fillFrame(PageCall call, Staff staff, Inside pages) {
    call.model.put("staff", staff.name());
    call.model.put("isOfficer", staff.isOfficer());
    call.model.put("isOrganiser", staff.role() == Staff.Role.ORGANISER);
    call.model.put("token", token(call));
    if (call.isPost()) {
      call.linkLanguagesTo(KeptTyping.pageOf(call), "id=" + PageCall.encoded(call.field("id")));
    }
    if (NEWS.contains(call.field("news"))) {
      call.model.put("news", call.words.get(call.field("news")));
    }
    pages.fillFrame(call, staff);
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
    call.show(call.route().matches("GET /(votes)?") ? 200 : 403, "sign_in");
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
}
