package org.quorate.desk;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.quorate.desk.prepare.ElectionDraft;
import org.quorate.desk.prepare.UsualOrganisations;
import org.quorate.election.standing.Organisation;
import org.quorate.election.standing.Organiser;

/** The organiser's page of her usual organisations, and of her own line. */
record OrganisationsPage(UsualOrganisations usual, Organiser organiser, StaffStore book) {
  static final String PATH = "/organisations";

  void serve(PageCall call, Staff staff) throws IOException {
    if (!call.isPost()) {
      show(call, 200);
      return;
    }
    try {
      // Two lines that were pasted with no break between them are still two.
      List<Organisation> added =
          Stream.of(call.field("lines").split("\\s+|(?=quorate-host://)"))
              .filter(line -> !line.isEmpty())
              .map(Organisation::parse)
              .toList();
      book.change(
          staff.name(),
          StaffStore.Act.PREPARE,
          "organisations",
          StaffStore.Allowance.UNLIMITED,
          () -> usual.change(call.field("out"), added));
      call.redirect(PATH + "?news=saved");
    } catch (IllegalArgumentException | IllegalStateException e) {
      show(call, call.explain(e));
    }
  }

  private void show(PageCall call, int status) throws IOException {
    List<Organisation> all = usual.all();
    List<Organisation> authorities = ElectionDraft.authoritiesAmong(all);
    List<Map<String, String>> rows = new ArrayList<>();
    for (Organisation one : all) {
      List<String> roles = new ArrayList<>();
      if (authorities.contains(one) && usual.areEnough()) {
        roles.add(call.words.get("authority"));
      }
      if (one.isReplica()) {
        roles.add(call.words.get("replica"));
      }
      rows.add(
          Map.of(
              "name", one.name(),
              "address", one.address(),
              "roles", String.join(", ", roles),
              "line", one.line()));
    }
    call.model.put("rows", rows);
    call.model.put("hasRows", !rows.isEmpty());
    call.model.put("tooFew", !usual.areEnough());
    call.model.put("organiser", organiser.line());
    call.model.put("lines", call.field("lines"));
    call.show(status, "organisations");
  }
}
