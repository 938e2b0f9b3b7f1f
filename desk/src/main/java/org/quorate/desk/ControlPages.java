package org.quorate.desk;

import java.io.IOException;
import java.util.List;
import org.quorate.desk.StaffStore.Act;
import org.quorate.desk.StaffStore.Ending;
import org.quorate.desk.control.ControlRoom;
import org.quorate.desk.control.ControlView;
import org.quorate.registrar.store.Database;

/** The officer's live page, and its forms. */
record ControlPages(ControlRoom room, StaffStore book) {
  static final String PATH = "/control";

  private static final String SCRIPT = DeskWords.resource("control.js");

  ControlView view(PageCall call) {
    return new ControlView(room, call.words.language(), call.words::get);
  }

  /** Returns false if there is no such page for her. */
  boolean serve(PageCall call, Staff staff) throws IOException {
    switch (call.route()) {
      case "GET " + PATH + ".js" -> call.send("text/javascript", SCRIPT);
      case "GET " + PATH -> show(call, 200);
      case "POST " + PATH -> {
        try {
          return act(call, staff);
        } catch (IOException | IllegalArgumentException | IllegalStateException e) {
          show(call, call.explain(e));
        }
      }
      default -> {
        return false;
      }
    }
    return true;
  }

  private void show(PageCall call, int status) throws IOException {
    call.model.putAll(view(call).model(call.field("minutes")));
    for (String typed : List.of("closes", "reason", "notice")) {
      call.model.put("typed_" + typed, call.field(typed));
    }
    call.allowOwnScript();
    call.show(status, "control");
  }

  private boolean act(PageCall call, Staff staff) throws IOException {
    switch (call.field("action")) {
      case "extend" -> {
        logged(
            staff,
            Act.ASK_EXTENSION,
            () -> room.askToExtend(call.field("closes"), call.field("reason")));
        call.redirect(PATH + "#extension");
      }
      case "announce" -> {
        logged(staff, Act.ANNOUNCE, () -> room.announce(call.field("notice")));
        call.redirect(PATH + "#notice");
      }
      case "withdraw" -> {
        logged(staff, Act.WITHDRAW_NOTICE, room::withdrawAnnouncement);
        call.redirect(PATH + "#notice");
      }
      case "rehearse" -> {
        logged(
            staff,
            Act.REHEARSE,
            () -> room.rehearse(number(call, "rate"), number(call, "seconds")));
        call.redirect(PATH + "#rehearsal");
      }
      case "stop" -> {
        room.stopRehearsal();
        call.redirect(PATH + "#rehearsal");
      }
      case "report" ->
          logged(
              staff,
              Act.MAKE_REPORT,
              () -> {
                byte[] report = room.report();
                call.download("report.html").write(report);
              });
      case String action when action.equals("voters") && staff.role() == Staff.Role.ORGANISER ->
          logged(staff, Act.LIST_VOTERS, () -> room.sendVoters(() -> call.download("voters.csv")));
      default -> {
        return false;
      }
    }
    return true;
  }

  /** 0 if it is none. */
  private static int number(PageCall call, String field) {
    return call.field(field).matches("\\d{1,9}") ? Integer.parseInt(call.field(field)) : 0;
  }

  private void logged(Staff staff, Act act, Database.Work work) throws IOException {
    long line = book.begin(staff.name(), act, "", StaffStore.Allowance.UNLIMITED);
    Ending ending = Ending.FAILED;
    try {
      work.run();
      ending = Ending.DONE;
    } finally {
      book.end(line, ending);
    }
  }
}
