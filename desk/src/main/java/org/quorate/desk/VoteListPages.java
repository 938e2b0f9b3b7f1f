package org.quorate.desk;

import java.io.IOException;
import java.nio.file.Path;
import java.time.ZoneOffset;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.quorate.base.Require;
import org.quorate.desk.prepare.DeskFolder;
import org.quorate.desk.prepare.NextVote;
import org.quorate.desk.prepare.OrganiserSteps;
import org.quorate.desk.prepare.VoteSummary;
import org.quorate.election.standing.OrganiserKey;

/** The pages of a desk for many votes. It lists, begins and deletes them, and leads into each. */
record VoteListPages(OpenVotes votes, StaffStore book) implements SignInPages.Inside {
  private static final String LIST = "/votes";
  private static final Pattern BASE = Pattern.compile("(" + LIST + "/" + DeskFolder.NAME + ")/.*");

  /** One vote's own pages, and the two forms there that reach beyond it. */
  private record InVote(VoteListPages outer, String name, VoteDesk vote, SignInPages.Inside pages)
      implements SignInPages.Inside {
    @Override
    public void serve(PageCall call, Staff staff, KeptTyping typing) throws IOException {
      switch (staff.role() == Staff.Role.ORGANISER ? call.route() : "") {
        case "POST /run-off" -> outer.holdRunOff(call, staff, vote.steps());
        case "POST /delete" -> outer.delete(call, staff, name);
        default -> pages.serve(call, staff, typing);
      }
    }

    @Override
    public void fillFrame(PageCall call, Staff staff) {
      call.model.putAll(Map.of("hasVotes", true, "isInVote", true));
      call.model.put(
          "election",
          vote.election()
              .map(call.words::title)
              .orElseGet(() -> label(call, outer.votes.summary(name))));
      pages.fillFrame(call, staff);
    }

    @Override
    public Optional<Path> uploads() {
      return outer.uploads();
    }

    @Override
    public boolean showAgain(PageCall call, int status) throws IOException {
      return pages.showAgain(call, status);
    }
  }

  private OrganiserKey key() {
    return Objects.requireNonNull(votes.steps.key());
  }

  @Override
  public String baseOf(String path) {
    Matcher base = BASE.matcher(path);
    return base.matches() ? base.group(1) : "";
  }

  @Override
  public Optional<Path> uploads() {
    return Optional.of(votes.folder.uploads);
  }

  @Override
  public SignInPages.Inside enter(PageCall call) throws IOException {
    if (call.base.isEmpty()) {
      return this;
    }
    String name = call.base.substring(LIST.length() + 1);
    VoteDesk vote = votes.get(name);
    return new InVote(this, name, vote, vote.enter(call));
  }

  @Override
  public void fillFrame(PageCall call, Staff staff) {
    call.model.putAll(
        Map.of("hasVotes", true, "isAtDesk", call.base.isEmpty(), "election", key().name()));
  }

  @Override
  public void serve(PageCall call, Staff staff, KeptTyping typing) throws IOException {
    boolean isOrganiser = staff.role() == Staff.Role.ORGANISER;
    var organisations = new OrganisationsPage(votes.folder.usual, key().organiser(), book);
    switch (call.route()) {
      case "GET /" -> call.redirect(LIST);
      case "GET " + LIST -> list(call, staff, 200);
      case String route when isOrganiser && route.equals("POST " + LIST) -> {
        try {
          begin(call, staff);
        } catch (IOException | IllegalArgumentException | IllegalStateException e) {
          list(call, staff, call.explain(e));
        }
      }
      case String _ when isOrganiser && call.path().equals(OrganisationsPage.PATH) ->
          organisations.serve(call, staff);
      case String route when staff.isOfficer() && route.equals("GET /log") -> {
        call.model.put("heading", call.words.get("log") + " (UTC)");
        new LogPage(book, ZoneOffset.UTC).show(call, call.field("q"));
      }
      default -> StaffPages.refuse(call, "no_page");
    }
  }

  private void list(PageCall call, Staff staff, int status) throws IOException {
    boolean isOrganiser = staff.role() == Staff.Role.ORGANISER;
    List<VoteSummary> all =
        votes.summaries().stream()
            .filter(one -> isOrganiser || one.hasSite())
            .sorted(
                Comparator.comparing(VoteSummary::stage)
                    .thenComparing(VoteSummary::closes, Comparator.reverseOrder())
                    .thenComparing(VoteSummary::title))
            .toList();
    List<Map<String, String>> lists =
        all.stream()
            .filter(VoteSummary::hasRegister)
            .map(one -> Map.of("name", one.name(), "label", one.title() + ", " + one.closes()))
            .toList();
    call.model.put("rows", all.stream().map(one -> row(call, one, isOrganiser)).toList());
    call.model.put("hasRows", !all.isEmpty());
    call.model.put("lists", lists);
    call.model.put("hasLists", !lists.isEmpty());
    call.model.put("hasOrganisations", votes.folder.usual.areEnough());
    call.model.put("title", call.field("title"));
    call.model.put("opensForm", all.isEmpty() || !call.field("title").isEmpty());
    call.show(status, "votes");
  }

  private Map<String, String> row(PageCall call, VoteSummary vote, boolean isOrganiser) {
    String step =
        switch (vote.stage()) {
          case IN_PREPARATION -> vote.members() == 0 ? "members" : "election";
          case BEING_ASKED -> "setup";
          case CODES_UNSENT, OPENS_LATER, UNDER_WAY -> "codes";
          case AWAITS_RESULT, HAS_RESULT, IS_PUT_AWAY -> "result";
          case DAMAGED -> "text";
        };
    String own = isOrganiser ? pageOf(vote.name(), step) : LIST + "/" + vote.name() + "/";
    return Map.of(
        "label", label(call, vote),
        "link",
            vote.stage() == VoteSummary.Stage.IS_PUT_AWAY
                ? votes.siteOf(vote.name()) + "result/result.html"
                : own,
        "stage", call.words.get(vote.stage()),
        "trouble", vote.trouble(),
        "closes", vote.closes(),
        "members", vote.members() == 0 ? "" : call.words.count(vote.members()),
        "site", vote.hasSite() ? votes.siteOf(vote.name()).toString() : "");
  }

  private static String label(PageCall call, VoteSummary vote) {
    return vote.title().isEmpty()
        ? call.words.get("untitled") + " (" + vote.name() + ")"
        : vote.title();
  }

  private static String pageOf(String name, String step) {
    return LIST + "/" + name + PreparationPages.PATH + step;
  }

  private void begin(PageCall call, Staff staff) throws IOException {
    requireOrganisations();
    String source = call.field("members");
    String name =
        votes.folder.create(
            next -> {
              NextVote.begin(next, call.field("title"), votes.folder);
              if (!source.isEmpty()) {
                votes.get(source).steps().next().copyMembersTo(next);
              }
            });
    note(staff, "new_vote", name);
    call.redirect(source.isEmpty() ? pageOf(name, "members") : count(name));
  }

  private void holdRunOff(PageCall call, Staff staff, OrganiserSteps earlier) throws IOException {
    requireOrganisations();
    Require.that(call.field("question").matches("\\d{1,4}"), "choose a question.");
    int question = Integer.parseInt(call.field("question"));
    String own = call.words.language().toLanguageTag();
    String name =
        votes.folder.create(
            next ->
                earlier
                    .next()
                    .holdRunOff(
                        next,
                        question,
                        votes.folder.usual.all(),
                        language -> DeskWords.in(Stream.of(language, own)).get("run_off")));
    note(staff, "hold_run_off", name);
    call.redirect(count(name));
  }

  private void requireOrganisations() {
    Require.that(votes.folder.usual.areEnough(), "add your usual organisations first.");
  }

  /** Checks a list that was copied. Returns the page to go on at. */
  private String count(String name) throws IOException {
    OrganiserSteps steps = votes.get(name).steps();
    var _ = steps.count();
    steps.awaitBriefly(OrganiserSteps.Step.CHECK_LIST);
    return pageOf(name, steps.folder.isCounted() ? "election" : "members");
  }

  private void delete(PageCall call, Staff staff, String name) throws IOException {
    Require.that(!call.field("sure").isEmpty(), "tick the box first.");
    votes.delete(name);
    note(staff, "delete_vote", name);
    call.redirect(LIST);
  }

  private void note(Staff staff, String step, String name) throws IOException {
    book.look(
        staff.name(), StaffStore.Act.PREPARE, step + " " + name, StaffStore.Allowance.UNLIMITED);
  }
}
