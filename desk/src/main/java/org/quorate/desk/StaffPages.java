package org.quorate.desk;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.quorate.mail.VotingState;
import org.quorate.protocol.definition.Definition;

/** Sends each request about one vote to its page, if her role allows it. */
final class StaffPages implements SignInPages.Inside {
  /** The pages that need the register. */
  record AboutMembers(ClerkPages clerk, OfficerPages officer) {}

  /** Null until the codes are out, and while the desk rests. */
  volatile @Nullable AboutMembers members;

  /** Null unless this desk prepares the election too. */
  volatile @Nullable PreparationPages preparation;

  @Override
  public Optional<Definition> election() {
    return Optional.ofNullable(members).map(open -> open.officer.live().definition());
  }

  /** What the board last showed. Empty until the codes are out. */
  Optional<VotingState> voting() {
    return Optional.ofNullable(members).map(open -> open.clerk.work().voting());
  }

  @Override
  public Optional<Path> uploads() {
    return Optional.ofNullable(preparation).map(pages -> pages.folder.uploads);
  }

  @Override
  public boolean showAgain(PageCall call, int status) throws IOException {
    PreparationPages preparing = preparation;
    return preparing != null && preparing.showAgain(call, status);
  }

  @Override
  public void serve(PageCall call, Staff staff, KeptTyping typing) throws IOException {
    AboutMembers open = members;
    PreparationPages preparing = staff.role() == Staff.Role.ORGANISER ? preparation : null;
    if (preparing != null && call.path().startsWith(PreparationPages.PATH)) {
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

  @Override
  public void fillFrame(PageCall call, Staff staff) {
    AboutMembers open = members;
    call.model.put("prepares", staff.role() == Staff.Role.ORGANISER && preparation != null);
    call.model.put("isOpen", open != null);
    if (open != null) {
      open.clerk.fillFrame(call);
      call.model.put("problems", open.officer.problems());
      call.model.put("lacksNodes", open.officer.lacksNodes());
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
      default -> {
        if (!officer.serveControl(call, staff)) {
          refuse(call, "no_page");
        }
      }
    }
  }

  static void refuse(PageCall call, String words) throws IOException {
    call.model.put("problem", call.words.get(words));
    call.show(404, "help_desk");
  }
}
