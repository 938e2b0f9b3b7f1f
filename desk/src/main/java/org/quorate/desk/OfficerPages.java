package org.quorate.desk;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.quorate.election.DisplayText;
import org.quorate.mail.SentLog;
import org.quorate.memberlist.Banding;
import org.quorate.memberlist.MemberIds;
import org.quorate.operations.ClusterStatus;
import org.quorate.protocol.definition.Sections;
import org.quorate.registrar.MemberRow;
import org.quorate.registrar.SharedRegister;

/**
 * The pages that only an officer has.
 *
 * @param mailing how far {@code mail send} had got when its log was last read
 */
record OfficerPages(
    SharedRegister live,
    StaffStore book,
    Optional<ControlPages> control,
    Supplier<SentLog.Counts> mailing) {
  /** Why the election cannot go on now. */
  List<String> problems() {
    return control
        .flatMap(pages -> pages.room().status())
        .map(ClusterStatus::problems)
        .orElse(List.of());
  }

  /** Whether the headlines already say that too few nodes work, and which. */
  boolean lacksNodes() {
    return control
        .flatMap(pages -> pages.room().status())
        .map(ClusterStatus::outlook)
        .filter(now -> now.authorities().spare() < 0 || now.replicas().spare() < 0)
        .isPresent();
  }

  /** Returns false if the control room has no such page for her. */
  boolean serveControl(PageCall call, Staff staff) throws IOException {
    return staff.isOfficer() && control.isPresent() && control.get().serve(call, staff);
  }

  void overview(PageCall call) throws IOException {
    DeskWords words = call.words;
    Optional<SharedRegister.Heard> heard = live.heard();
    if (heard.isPresent()) {
      turnout(call, heard.get());
    }
    call.model.put(
        "headlines", control.map(pages -> pages.view(call).headlines()).orElse(List.of()));
    SentLog.Counts mail = mailing.get();
    IntPredicate needsNoMail =
        index ->
            heard
                .map(SharedRegister.Heard::states)
                .filter(codes -> codes.voted().get(index) || codes.revoked().get(index))
                .isPresent();
    call.model.put(
        "mail",
        Map.of(
            "sent",
            words.count(mail.sent()),
            "failed",
            words.count(mail.failedExcept(needsNoMail)),
            "unknown",
            words.count(mail.unknown())));
    call.show("overview");
  }

  private void turnout(PageCall call, SharedRegister.Heard heard) throws IOException {
    Sections sections = live.definition().sections();
    Banding banding = live.banding;
    long[] members = new long[sections.sections().size()];
    long[] ballots = new long[members.length];
    sections.bands().forEach(band -> members[band.section()] += band.members());
    heard.states().activated().stream().forEach(index -> members[banding.sectionAt(index)]++);
    heard.states().revoked().stream().forEach(index -> members[banding.sectionAt(index)]--);
    heard.states().voted().stream().forEach(index -> ballots[banding.sectionAt(index)]++);
    long everyone = LongStream.of(members).sum();
    List<Map<String, Object>> rows = new ArrayList<>();
    rows.add(
        share(call.words, call.words.get("all_members"), LongStream.of(ballots).sum(), everyone));
    for (int s = 0; members.length > 1 && s < members.length; s++) {
      rows.add(share(call.words, sections.name(s), ballots[s], members[s]));
    }
    call.model.put("sections", rows);
    call.model.put(
        "hours",
        book.turnout(live.desk.board().manifest().idHex()).stream()
            .map(
                hour ->
                    share(
                        call.words,
                        time(
                            Collections.min(
                                List.of(hour.start().plus(Duration.ofHours(1)), heard.at()))),
                        hour.ballots(),
                        everyone))
            .toList());
    call.model.put("spares", call.words.count(heard.sparesLeft().cardinality()));
    if (!banding.isSingle()) {
      call.model.put("bands", Map.of("rows", sparesByBand(call.words, heard)));
    }
  }

  private List<Map<String, Object>> sparesByBand(DeskWords words, SharedRegister.Heard heard) {
    Sections sections = live.definition().sections();
    int[] left = new int[sections.bands().size()];
    heard.sparesLeft().stream().forEach(index -> left[live.banding.bandAt(index)]++);
    List<Map<String, Object>> rows = new ArrayList<>();
    for (int b = 0; b < left.length; b++) {
      Sections.Band band = sections.bands().get(b);
      rows.add(
          Map.of(
              "section",
              sections.name(band.section()),
              "weight",
              words.count(band.weight()),
              "left",
              words.count(left[b])));
    }
    return rows;
  }

  private static Map<String, Object> share(
      DeskWords words, String label, long ballots, long members) {
    return Map.of(
        "label",
        label,
        "ballots",
        words.count(ballots),
        "members",
        words.count(members),
        "percent",
        DisplayText.percent(ballots, members));
  }

  void log(PageCall call) throws IOException {
    new LogPage(book, live.definition().zone()).show(call, idFor(call.field("q")));
  }

  /** The member's id that was meant, as 0005 for 5, or else the text itself. */
  private String idFor(String typed) throws IOException {
    if (typed.isEmpty() || book.find(typed).isPresent() || live.find(typed).isPresent()) {
      return typed;
    }
    return live.search(typed).members().stream()
        .map(MemberRow::id)
        .filter(id -> MemberIds.likeness(id).equals(MemberIds.likeness(typed)))
        .findFirst()
        .orElse(typed);
  }

  private String time(Instant at) {
    return LogPage.time(at, live.definition().zone());
  }
}
