package org.quorate.desk;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.URLDecoder;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.quorate.memberlist.Headings;
import org.quorate.protocol.entries.Amendment;
import org.quorate.registrar.DeskProposal;
import org.quorate.registrar.DeskRefusal;
import org.quorate.registrar.DeskRefusal.Reason;
import org.quorate.registrar.Details;
import org.quorate.registrar.MemberRow;
import org.quorate.registrar.search.MemberSearch;

/** The pages about members, which all staff have. */
record ClerkPages(ClerkActions work, FormSeal seal) {
  /** After this long with no answer from the board, every page says so. */
  private static final Duration STALE = Duration.ofSeconds(30);

  void fillFrame(PageCall call) {
    Instant since = work.live().desk.clock().instant().minus(STALE);
    call.model.put("isOldCopy", work.live().isOldCopy());
    call.model.put("lacksAuthorities", work.live().desk.turns().lacksAuthorities());
    call.model.put("waiting", work.live().proposals().size());
    call.model.put(
        "isStale", work.live().heard().filter(last -> last.at().isAfter(since)).isEmpty());
  }

  void search(PageCall call, Staff staff) throws IOException {
    String query = call.field("q");
    call.model.put("q", query);
    if (!query.isEmpty()) {
      MemberSearch.Found found = work.search(staff, query);
      call.model.put("members", found.members().stream().map(one -> summary(call, one)).toList());
      call.model.put("hasAny", !found.members().isEmpty());
      call.model.put("hasMore", found.hasMore());
    }
    call.show("search");
  }

  private Map<String, Object> summary(PageCall call, MemberRow member) {
    return Map.of(
        "id", member.id(),
        "link", link(member),
        "name", member.name(),
        "email", member.email(),
        "rest",
            member.details().cells().stream()
                .filter(cell -> !cell.isEmpty())
                .collect(Collectors.joining(", ")),
        "state",
            work.live().stateOf(member).map(call.words::get).orElse(call.words.get("unknown")));
  }

  private static String link(MemberRow member) {
    return "/member?id=" + PageCall.encoded(member.id());
  }

  void member(PageCall call, Staff staff, int status) throws IOException {
    MemberRow member = work.view(staff, call.field("id"));
    call.model.putAll(summary(call, member));
    call.model.put("heading", member.name().isEmpty() ? member.id() : member.name());
    call.model.put("seen", seal.of("seen", member));
    call.model.put(
        "isAsked",
        work.live().proposals().stream().anyMatch(one -> one.member().id().equals(member.id())));
    call.model.put("canCancel", work.live().definition().paperVoting().isPresent());
    call.model.put("obstacle", work.obstacle(member).map(call.words::get).orElse(""));
    call.model.put("hasBands", !work.live().banding.isSingle());
    call.model.putIfAbsent("form", form(member));
    call.show(status, "member");
  }

  private static Map<String, Object> form(MemberRow member) {
    Details details = member.details();
    return Map.of(
        "name", member.name(),
        "email", member.email(),
        "cells",
            IntStream.range(0, details.headings().size())
                .mapToObj(
                    c ->
                        Map.of(
                            "field", "cell" + c,
                            "label", details.headings().get(c),
                            "value", details.cells().get(c),
                            "hasLines", details.cells().get(c).contains("\n")))
                .toList());
  }

  /** The details in the form, whole: an empty field is an empty cell. */
  private static MemberRow typed(PageCall call, int index, String id, List<String> headings) {
    List<String> cells =
        IntStream.range(0, headings.size()).mapToObj(c -> call.field("cell" + c)).toList();
    int language = Headings.surest(Headings.LANGUAGE, headings);
    return new MemberRow(
        index,
        id,
        call.field("name"),
        call.field("email"),
        language < 0 ? "" : cells.get(language),
        new Details(headings, cells));
  }

  /** The member of a form, if she is still as its page showed her. */
  private MemberRow seen(PageCall call) throws IOException {
    MemberRow member = work.member(call.field("id"));
    DeskRefusal.unless(
        FormSeal.same(seal.of("seen", member), call.field("seen")), Reason.CHANGED_MEANWHILE);
    return member;
  }

  void sendNewCode(PageCall call, Staff staff) throws IOException {
    try {
      MemberRow member = seen(call);
      work.sendNewCode(staff, member, !call.field("cancel").isEmpty());
      call.redirect(link(member) + "&news=code_sent");
    } catch (IOException | IllegalArgumentException | IllegalStateException e) {
      member(call, staff, call.explain(e));
    }
  }

  void askCorrection(PageCall call, Staff staff) throws IOException {
    try {
      MemberRow member = seen(call);
      MemberRow wanted = typed(call, member.index(), member.id(), member.details().headings());
      call.model.put("form", form(wanted));
      work.askCorrection(staff, member, wanted, shownIn(call));
      call.redirect(link(member) + "&news=asked");
    } catch (IOException | IllegalArgumentException | IllegalStateException e) {
      show(call, e);
      member(call, staff, call.explain(e));
    }
  }

  void newcomer(PageCall call, int status) throws IOException {
    call.model.put("id", call.field("id"));
    call.model.put("form", form(typed(call, Amendment.NONE, "", work.live().headings())));
    call.show(status, "add_member");
  }

  void askAddition(PageCall call, Staff staff) throws IOException {
    try {
      String id = MemberRow.named(call.field("id"), "", "").id();
      work.askAddition(
          staff, typed(call, Amendment.NONE, id, work.live().headings()), shownIn(call));
      call.redirect("/approvals?news=asked");
    } catch (IOException | IllegalArgumentException | IllegalStateException e) {
      show(call, e);
      newcomer(call, call.explain(e));
    }
  }

  /** Gives the form a box to tick, if this failure names other members. */
  private static void show(PageCall call, Exception failure) {
    if (failure instanceof DeskRefusal refusal) {
      call.model.put(
          "shown",
          refusal.members.stream().map(PageCall::encoded).collect(Collectors.joining(" ")));
    }
  }

  /** The ids of those whom the page named when the clerk ticked its box. */
  private static List<String> shownIn(PageCall call) {
    return Stream.of(call.field("shown").split(" ", -1))
        .filter(id -> !id.isEmpty() && !call.field("another").isEmpty())
        .map(id -> MemberRow.named(URLDecoder.decode(id, UTF_8), "", "").id())
        .toList();
  }

  void approvals(PageCall call, Staff staff) throws IOException {
    List<Map<String, Object>> all = new ArrayList<>();
    for (DeskProposal proposal : work.live().proposals()) {
      boolean corrects = proposal.kind() == DeskProposal.Kind.CORRECTION;
      String id = proposal.member().id();
      Optional<MemberRow> known = work.live().find(id);
      Optional<MemberRow> wanted =
          proposal.kind() == DeskProposal.Kind.ADDITION
              ? Optional.of(proposal.member())
              : known.flatMap(proposal::appliedTo);
      all.add(
          Map.of(
              "id", id,
              "kind", call.words.get(heading(proposal.kind())),
              "by", proposal.by(),
              "isOwn", proposal.by().equals(staff.name()),
              "unlike", String.join(", ", proposal.unlike()),
              "isOutdated", wanted.isEmpty(),
              "wasRevoked", !corrects && known.filter(one -> !one.hasCode()).isPresent(),
              "proposal", seal.of("proposal", proposal.fingerprint()),
              "rows",
                  comparison(
                      call.words,
                      known.orElse(MemberRow.named(id, "", "")),
                      wanted.orElse(proposal.member()))));
    }
    call.model.put("proposals", all);
    call.show("approvals");
  }

  private static String heading(DeskProposal.Kind kind) {
    return switch (kind) {
      case CORRECTION -> "correct_details";
      case MOVE -> "move_member";
      case ADDITION -> "add_member";
    };
  }

  private static List<Map<String, Object>> comparison(
      DeskWords words, MemberRow now, MemberRow wanted) {
    List<Map<String, Object>> rows = new ArrayList<>();
    rows.add(row(words.get("name"), now.name(), wanted.name()));
    rows.add(row(words.get("email"), now.email(), wanted.email()));
    for (String heading : wanted.details().headings()) {
      rows.add(row(heading, now.details().get(heading), wanted.details().get(heading)));
    }
    return rows;
  }

  private static Map<String, Object> row(String label, String now, String wanted) {
    return Map.of("label", label, "now", now, "wanted", wanted, "differs", !now.equals(wanted));
  }

  private DeskProposal proposal(PageCall call) {
    return work.live().proposals().stream()
        .filter(one -> seal.of("proposal", one.fingerprint()).equals(call.field("proposal")))
        .findFirst()
        .orElseThrow(() -> new DeskRefusal(Reason.CHANGED_MEANWHILE));
  }

  void approve(PageCall call, Staff staff) throws IOException {
    DeskProposal proposal = proposal(call);
    String corrected = work.approve(staff, proposal) ? "corrected" : "corrected_untold";
    call.redirect(
        link(proposal.member())
            + "&news="
            + (proposal.kind() == DeskProposal.Kind.CORRECTION ? corrected : "code_sent"));
  }

  void decline(PageCall call, Staff staff) throws IOException {
    work.decline(staff, proposal(call));
    call.redirect("/approvals?news=declined");
  }
}
