package org.quorate.desk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.quorate.base.Require;
import org.quorate.desk.StaffStore.Ending;
import org.quorate.desk.prepare.ColumnsEdit;
import org.quorate.desk.prepare.DeskJob;
import org.quorate.desk.prepare.ListChoices;
import org.quorate.desk.prepare.OfficeFolder;
import org.quorate.desk.prepare.OrganiserSteps;
import org.quorate.desk.prepare.OrganiserSteps.LettersFor;
import org.quorate.desk.prepare.OrganiserSteps.Step;
import org.quorate.desk.prepare.RunOff;
import org.quorate.election.standing.OrganiserKey;
import org.quorate.mail.CodeDeliveries;
import org.quorate.mail.CodeDeliveries.Route;
import org.quorate.mail.VotingState;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.ListColumns;
import org.quorate.protocol.definition.Manifest;
import org.quorate.setup.electionfile.DefinitionSummary;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The organiser's pages, from the member list to the result. */
final class PreparationPages {
  static final String PATH = "/prepare/";
  private static final Logger LOG = LoggerFactory.getLogger(PreparationPages.class);
  private static final List<String> ORDER =
      List.of("members", "election", "preview", "setup", "codes", "result");

  final OfficeFolder folder;
  private final OrganiserSteps work;
  private final StaffStore book;
  private final StepViews views;
  private final ElectionFormPages election;
  private final PreparedFiles files;
  private final InstantSource clock;

  /** Empty until the codes are out. */
  private final Supplier<Optional<VotingState>> voting;

  PreparationPages(
      OrganiserSteps work,
      StaffStore book,
      InstantSource clock,
      Supplier<Optional<VotingState>> voting) {
    this.work = work;
    this.book = book;
    this.clock = clock;
    this.voting = voting;
    folder = work.folder;
    views = new StepViews(work, book, new FormSeal());
    election = new ElectionFormPages(work);
    files = new PreparedFiles(work, this::deadline);
  }

  /** Returns false if there is no such page. */
  boolean serve(PageCall call, Staff staff) throws IOException {
    String page = call.path().substring(PATH.length());
    if (call.path().startsWith(PreparedFiles.PATH)) {
      return download(call, staff, page);
    }
    if (!call.isPost() || !isPage(call)) {
      return showAgain(call, 200);
    }
    try {
      for (Path upload : call.files().values()) {
        Require.that(Files.size(upload) > 0, "the file is empty.");
      }
      call.redirect(act(call, staff));
    } catch (IOException | IllegalArgumentException | IllegalStateException e) {
      int status = call.explain(e);
      call.model.compute("detail", (_, detail) -> folder.shorten(String.valueOf(detail)));
      show(call, page, status);
    }
    return true;
  }

  /** Its line in the log is done once the last byte has left. */
  private boolean download(PageCall call, Staff staff, String page) throws IOException {
    long line =
        book.begin(staff.name(), StaffStore.Act.PREPARE, page, StaffStore.Allowance.UNLIMITED);
    boolean isSent = false;
    try {
      isSent = files.send(call, call.path().substring(PreparedFiles.PATH.length()));
      return isSent;
    } finally {
      end(line, isSent ? Ending.DONE : Ending.FAILED);
    }
  }

  private static boolean isPage(PageCall call) {
    return Stream.concat(ORDER.stream(), Stream.of("text", "invitations"))
        .anyMatch(page -> call.path().equals(PATH + page));
  }

  /** Shows the page at this path, and does nothing. Returns false if there is none. */
  boolean showAgain(PageCall call, int status) throws IOException {
    if (isPage(call)) {
      show(call, call.path().substring(PATH.length()), status);
    }
    return isPage(call);
  }

  /** Returns where to go next. A step's line in the log ends when the step does. */
  private String act(PageCall call, Staff staff) throws IOException {
    String action = call.field("action");
    String logged =
        work.running()
            .filter(_ -> action.matches("stop|agree"))
            .map(running -> action + " " + StepViews.actionOf(running))
            .orElse(action);
    long line =
        book.begin(staff.name(), StaffStore.Act.PREPARE, logged, StaffStore.Allowance.UNLIMITED);
    Step step =
        Stream.of(Step.values())
            .filter(one -> StepViews.actionOf(one).equals(action))
            .findFirst()
            .orElse(null);
    try {
      if (step == null) {
        String next = actAtOnce(call, action);
        end(line, Ending.DONE);
        return next;
      }
      start(call, step).whenEnded(state -> end(line, Ending.valueOf(state.name())));
    } catch (IOException | RuntimeException e) {
      end(line, step == null ? Ending.FAILED : Ending.NOT_STARTED);
      throw e;
    }
    work.awaitBriefly(step);
    return PATH + StepViews.pageOf(step);
  }

  private void end(long line, Ending ending) {
    try {
      book.end(line, ending);
    } catch (IOException e) {
      LOG.warn("the log does not say how a step ended", e);
    }
  }

  private String actAtOnce(PageCall call, String action) throws IOException {
    return switch (action) {
      case "save_form" -> election.saveForm(call);
      case "save_text" -> election.saveText(call);
      case "begin_from_file" -> election.beginFromFile(call);
      case "seat_usual" -> {
        work.seatUsual();
        yield call.path() + "?news=saved";
      }
      case "stop" -> {
        work.stop(Duration.ofSeconds(5));
        yield call.path();
      }
      case "agree" -> {
        views.agree(call.field("seen"));
        yield call.path();
      }
      default -> throw new IllegalArgumentException("there is no such step.");
    };
  }

  private DeskJob start(PageCall call, Step step) throws IOException {
    return switch (step) {
      case CHECK_LIST -> work.checkList(call.files().get("file"), choices(call), columnsEdit(call));
      case MAKE_PREVIEW -> work.makePreview(addressLines(call), deadline());
      case COORDINATE, JOIN_AS_REGISTRAR, JOIN_AS_OFFICER ->
          work.setUp(call.field("reset").lines().toList(), isTicked(call, "officer"));
      case WITHDRAW -> work.withdraw();
      case ISSUE_CODES -> work.issueCodes();
      case SEND_TRIAL -> work.sendTrial(call.field("email"));
      case SEND_CODES -> work.sendCodes(number(call, "rate"));
      case SEND_REMINDERS -> work.sendReminders(number(call, "rate"), number(call, "round"));
      case WRITE_LETTERS -> work.writeLetters(lettersFor(call), addressLines(call));
      case DELETE_CODES -> whenSure(call, work::deleteCodes);
      case CLOSE_EARLY -> whenSure(call, work::closeEarly);
      case PUBLISH_RESULT -> work.publishResult(hasClosed());
    };
  }

  private static ColumnsEdit columnsEdit(PageCall call) {
    return new ColumnsEdit(columns(call, "shown_"), columns(call, ""));
  }

  private static ListColumns columns(PageCall call, String prefix) {
    return new ListColumns(
        call.field(prefix + "section_column"), call.field(prefix + "weight_column"));
  }

  private static ListChoices choices(PageCall call) {
    return new ListChoices(
        call.field("encoding"),
        call.field("id_column"),
        call.field("email_column"),
        call.field("sheet"),
        call.field("keep_line"));
  }

  private static LettersFor lettersFor(PageCall call) {
    return Stream.of(LettersFor.values())
        .filter(whom -> whom.name().equals(call.field("whom")))
        .findFirst()
        .orElse(LettersFor.THOSE_WITHOUT_EMAIL);
  }

  private static List<String> addressLines(PageCall call) {
    return Stream.of(call.field("address").split(",")).filter(line -> !line.isBlank()).toList();
  }

  private static boolean isTicked(PageCall call, String box) {
    return !call.field(box).isEmpty();
  }

  private static DeskJob whenSure(PageCall call, Supplier<DeskJob> step) {
    Require.that(isTicked(call, "sure"), "tick the box first.");
    return step.get();
  }

  private static int number(PageCall call, String field) {
    Require.that(
        call.field(field).matches("[1-9]\\d{0,5}"),
        "give the " + field + " as a whole number from 1.");
    return Integer.parseInt(call.field(field));
  }

  private void show(PageCall call, String page, int status) throws IOException {
    // Jobs come first: a page that shows one as ended must also show what it did.
    views.fill(call, page, status == 200);
    call.model.put(
        "steps",
        Map.of(
            "all",
            ORDER.stream()
                .map(
                    one ->
                        Map.of(
                            "page",
                            one,
                            "label",
                            call.words.get("prepare_" + one),
                            "isHere",
                            one.equals(page)))
                .toList()));
    if (page.equals("members") ? folder.hasList() && folder.isCounted() : page.equals("preview")) {
      String next = ORDER.get(ORDER.indexOf(page) + 1);
      call.model.put("nextStep", Map.of("page", next, "label", call.words.get("prepare_" + next)));
    }
    call.model.put("codesAreOut", folder.codesAreOut());
    call.model.put("electionId", folder.manifest().map(Manifest::idHex).orElse(""));
    call.model.put("hasClosed", hasClosed());
    call.model.put("whyOver", call.words.get(knowsOfClose() ? "closed" : "deadline_passed"));
    call.model.put(
        "openingHasPassed", !folder.codesAreOut() && folder.opensBefore(clock.instant()));
    switch (page) {
      case "election" -> election.showForm(call, status);
      case "text" -> election.showText(call, status);
      default -> {
        fill(call, page);
        call.show(status, "prepare_" + page);
      }
    }
  }

  private void fill(PageCall call, String page) throws IOException {
    Map<String, Object> model = call.model;
    model.put("servesSite", work.settings.isOneOfMany());
    model.put("site", work.settings.site().toString());
    model.put("siteFolder", folder.site.toAbsolutePath().normalize().toString());
    switch (page) {
      case "members" -> fillMembers(call);
      case "preview" -> {
        Optional<String> fault = folder.faultWithList();
        model.put("fault", fault.orElse(""));
        model.put("summary", fault.isPresent() ? "" : summary());
        model.put("hasPreview", work.hasCurrentPreview(deadline()));
      }
      case "codes" -> fillCodes(call);
      case "result" -> {
        model.put("results", files.links("result"));
        model.put("hasResult", !files.links("result").isEmpty());
        List<RunOff> runOffs = work.settings.isOneOfMany() ? work.next().runOffs() : List.of();
        model.put("runOffs", runOffs.stream().map(PreparationPages::row).toList());
        model.put("hasRunOffs", !runOffs.isEmpty());
        model.put("canClose", Files.exists(folder.officerKeys));
      }
      default -> fillSetUp(call);
    }
  }

  private static Map<String, Object> row(RunOff runOff) {
    return Map.of(
        "number", runOff.question().number(),
        "text", runOff.question().text(),
        "options", String.join(", ", runOff.names()),
        "isNeeded", runOff.isNeeded());
  }

  private void fillCodes(PageCall call) throws IOException {
    Map<String, Object> model = call.model;
    model.put("failures", files.failures());
    VotingState now = voting.get().orElse(null);
    // A mailing's log changes with each message, and has millions.
    CodeDeliveries deliveries =
        now == null || model.containsKey("running") ? null : work.deliveries(now).orElse(null);
    if (now == null || deliveries == null) {
      return;
    }
    var letters = files.links("letters");
    model.put("hasCodes", Files.exists(folder.codes));
    model.put("letters", letters);
    model.put("lettersAreOld", letters.isEmpty() && Files.exists(folder.letters));
    model.put("round", work.nextRound());
    model.put(
        "mayDelete", now.closed() || folder.hasResult() || deliveries.count(Route.NOT_SENT) == 0);
    model.put(
        "routes",
        Stream.of(Route.values())
            .filter(route -> route != Route.NEW_CODE_NOT_SENT || deliveries.count(route) > 0)
            .map(
                route ->
                    Map.of(
                        "label",
                        call.words.get(route),
                        "count",
                        call.words.count(deliveries.count(route))))
            .toList());
    model.put(
        "lettersFor",
        Stream.of(LettersFor.values())
            .map(whom -> Map.of("value", whom.name(), "label", call.words.get(whom)))
            .toList());
  }

  private String summary() throws IOException {
    if (!folder.codesAreOut()) {
      // A hosted vote has no id until it is asked for, so its addresses have zeros in that place.
      return DefinitionSummary.of(folder.electionFile, clock.instant())
          .replaceAll("/v1/0{32}[ar]| \\S+/v1/0{32}p", "");
    }
    Definition signed = folder.manifest().orElseThrow().definition();
    return DefinitionSummary.of(signed, deadline().orElse(signed.closes()), clock.instant());
  }

  private Optional<Instant> deadline() {
    return voting.get().map(VotingState::deadline);
  }

  /** A deadline that has passed counts, though it can be moved until the close is logged. */
  private boolean hasClosed() throws IOException {
    return knowsOfClose() || deadline().filter(it -> !clock.instant().isBefore(it)).isPresent();
  }

  /** The board's news of a close from here takes some seconds, and the nodes may be off since. */
  private boolean knowsOfClose() throws IOException {
    return voting.get().filter(VotingState::closed).isPresent()
        || folder.hasResult()
        || book.last(StaffStore.Act.PREPARE, StepViews.actionOf(Step.CLOSE_EARLY))
            .filter(line -> line.ending() == Ending.DONE)
            .isPresent();
  }

  private void fillMembers(PageCall call) throws IOException {
    ListChoices choices = folder.choices();
    ListColumns saved = folder.draft().columns();
    ListColumns typed = columnsEdit(call).over(saved);
    call.model.putAll(Map.of("savedSection", saved.section(), "savedWeight", saved.weight()));
    call.model.put(
        "list",
        Map.of(
            "encoding",
            choices.encoding(),
            "idColumn",
            choices.idColumn(),
            "emailColumn",
            choices.emailColumn(),
            "sheet",
            choices.sheet(),
            "keepLine",
            choices.keepLine(),
            "sectionColumn",
            typed.section(),
            "weightColumn",
            typed.weight(),
            "hasChoices",
            !choices.equals(ListChoices.NONE),
            "exists",
            folder.hasList()));
  }

  private void fillSetUp(PageCall call) throws IOException {
    boolean asOfficer = work.job(Step.JOIN_AS_OFFICER).isPresent();
    Optional<String> fault = folder.faultWithList();
    call.model.put("fault", fault.orElse(""));
    boolean isLastLook = work.settings.isOneOfMany() && !folder.codesAreOut() && fault.isEmpty();
    call.model.put("summary", isLastLook && work.running().isEmpty() ? summary() : "");
    call.model.put("hasOtherHosts", work.hasOtherHosts());
    boolean namesHosts = folder.draft().namesHosts();
    OrganiserKey key = work.settings.key();
    call.model.put("canWithdraw", work.canWithdraw());
    call.model.put("namesHosts", namesHosts);
    call.model.put("organiser", key == null ? "" : key.organiser().line());
    call.model.put(
        "standings",
        work.standings().stream()
            .map(one -> Map.of("who", one.organisation(), "words", one.words()))
            .toList());
    call.model.put("hasStandings", !work.standings().isEmpty());
    call.model.put("invitesOfficer", folder.draft().invitesOfficer() && !namesHosts);
    call.model.put("keepsOfficer", Files.exists(folder.officerKeys) || !folder.hasInvited());
    call.model.put("hasParties", !work.invitations().isEmpty());
    List<Map<String, String>> parties = new ArrayList<>();
    work.invitations()
        .forEach(
            (who, invitation) -> {
              boolean isHere =
                  who.matches("registrar( 1)?") || (asOfficer && who.equals("officer"));
              parties.add(Map.of("who", who, "invitation", isHere ? "" : invitation.text()));
            });
    call.model.put("parties", parties);
  }
}
