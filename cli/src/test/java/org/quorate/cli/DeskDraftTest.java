package org.quorate.cli;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.quorate.cli.SmallElection.SITE;
import static org.quorate.cli.SmallElection.assertHolds;

import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.quorate.base.testing.Eventually;

/** The preparing pages keep what the organiser chose, until she herself changes it. */
class DeskDraftTest extends ServedDeskFixture {
  private static final String MEMBERS = "/prepare/members";
  private static final String FORM = "/prepare/election";
  private static final String TEXT = "/prepare/text";
  private static final String LIST = "id,name,Branch,Shares\n1,Al,North,1\n2,Bo,South,50\n";
  private static final String[] HEADINGS = {"section_column", "Branch", "weight_column", "Shares"};

  private String unweighted = "";

  @Override
  Object[] serve(Object... more) {
    String smtp = "--smtp=smtp://127.0.0.1:" + relay.getPortAllocated();
    // No set-up is started, so nothing listens at the address, and nobody calls it.
    return with(
        more,
        "desk",
        "prepare",
        dir,
        "--address=127.0.0.1:7000",
        SITE,
        smtp,
        "--from=vote@example.org");
  }

  @Override
  Path secret(int registrar) {
    return dir.resolve("roll.secret");
  }

  @BeforeEach
  void startDesk() throws Exception {
    relay.start();
    small = new SmallElection(dir, "");
    unweighted = saved();
    start();
  }

  private String saved() throws Exception {
    return Files.readString(dir.resolve("election.toml"));
  }

  private static String checked(DeskVisitor tab) {
    return Eventually.sees(
        "the check to end", () -> tab.get(MEMBERS), page -> !page.contains("\"refresh\""));
  }

  private static String check(DeskVisitor tab, String list, String... typed) throws Exception {
    tab.upload(MEMBERS, "check_list", list, typed);
    return checked(tab);
  }

  private DeskVisitor atMembers() throws Exception {
    DeskVisitor tab = as("organiser");
    tab.get(MEMBERS);
    return tab;
  }

  private void assertWeighted() throws Exception {
    for (String setting :
        List.of("section_column = 'Branch'", "weight_column = 'Shares'", "50 = 1")) {
      assertHolds(setting, saved());
    }
  }

  @Test
  void aCorrectedListKeepsTheHeadingsOfTheRefusedOne() throws Exception {
    assertHolds("no weight", check(atMembers(), LIST.replace("50", ""), HEADINGS));
    kill();
    start();
    check(atMembers(), LIST);
    assertWeighted();
  }

  @Test
  void aRefusedFormKeepsThemToo() throws Exception {
    DeskVisitor tab = atMembers();
    tab.fields.put("encoding", "no-such");
    assertHolds("no known encoding", tab.upload(MEMBERS, "check_list", LIST, HEADINGS));
    check(tab, LIST, "encoding", "");
    assertWeighted();
  }

  @Test
  void anOlderTabRemovesNoHeadingThatItNeverShowed() throws Exception {
    DeskVisitor older = atMembers();
    check(atMembers(), LIST, HEADINGS);
    check(older, LIST);
    assertWeighted();

    check(older, LIST, "section_column", "", "weight_column", "");
    assertFalse(saved().contains("_column"), saved());
    assertHolds("Every ballot counts once", older.get("/prepare/preview"));
  }

  @Test
  void lastYearsFileLeavesHerHeadings() throws Exception {
    DeskVisitor tab = atMembers();
    check(tab, LIST, HEADINGS);
    tab.get(FORM);
    tab.upload(FORM, "begin_from_file", unweighted);
    checked(tab);
    assertWeighted();
  }

  @Test
  void backAndSaveRepeatsNoChange() throws Exception {
    DeskVisitor tab = as("organiser");
    tab.get(TEXT);
    String questions =
        "question = [{text = 'A?', options = ['x', 'y', 'z']}, {text = 'B?'}, {text = 'C?'}]";
    String area = control(tab, "text");
    tab.post(TEXT, "action", "save_text", area, questions);
    for (String field :
        List.of("question2_remove", "question1_options1_remove", "question1_new_options")) {
      String before = saved();
      tab.get(FORM);
      String name = control(tab, field);
      tab.post(FORM, "action", "save_form", name, "on");
      assertFalse(before.equals(saved()), field);
      assertBackChangesNothing(tab, FORM, "save_form", name, "on");
    }
    assertFalse(saved().contains("B?") || saved().contains("'x'"), saved());
    assertBackChangesNothing(tab, TEXT, "save_text", area, questions);
  }

  @Test
  void theLogDoesNotCallAFailedStepDone() throws Exception {
    DeskVisitor tab = atMembers();
    assertHolds("no weight", check(tab, LIST.replace("50", ""), HEADINGS));
    // The log has no page until the codes are made.
    try (var book = DriverManager.getConnection("jdbc:sqlite:" + dir.resolve("roll.secret.desk"));
        var query = book.prepareStatement("SELECT outcome FROM log WHERE member = 'check_list'");
        var line = query.executeQuery()) {
      assertTrue(line.next());
      assertEquals("FAILED", line.getString(1));
    }
  }

  @Test
  void aRepeatedSaveGetsTheFirstOnesAnswer() throws Exception {
    DeskVisitor tab = as("organiser");
    tab.get(FORM);
    assertHolds("Saved.", tab.post(FORM, "action", "save_form", "add", "question"));
    String once = saved();
    assertHolds("Saved.", tab.postAgain());
    assertEquals(once, saved());
  }

  @Test
  void aNewPasswordChangesNothingElseAndIsMadeOnce() throws Exception {
    DeskVisitor tab = as("organiser");
    tab.get("/staff");
    assertHolds("value=\"Olive Oak\"", tab.post("/staff", "name", "Olive Oak", "role", "OFFICER"));
    tab.post("/staff", "name", "olive", "role", "OFFICER", "limit", "7");
    String untouched = tab.page.replaceFirst("(?s).*?<option value=\"(\\w*).*", "$1");
    String page = tab.post("/staff", "name", "olive", "role", untouched);
    assertHolds("olive<td>Officer<td>7", page);
    String password = page.replaceFirst("(?s).*Password: <strong>([\\w-]+).*", "$1");
    assertHolds(password, tab.get(tab.at.toString()));
  }

  @Test
  void aRefusedListIsNotPreviewedWithTheEarlierCounts() throws Exception {
    DeskVisitor tab = atMembers();
    check(tab, LIST);
    check(tab, LIST + "2,Cy,North,1");
    assertHolds("has not passed its check", tab.get("/prepare/preview"));
    assertHolds("has not passed its check", tab.post("/prepare/setup", "action", "coordinate"));
    check(atMembers(), LIST);
    assertHolds("Make a preview", tab.get("/prepare/preview"));
  }

  @Test
  void typingOutlastsARestartAndAnotherTab() throws Exception {
    DeskVisitor tab = as("organiser");
    tab.get(FORM);
    check(atMembers(), LIST, HEADINGS);
    kill();
    start();
    DeskVisitor later = new DeskVisitor(address);
    later.fields.putAll(tab.fields);
    later.upload(FORM, "save_form", "", "title", "Typed at length");
    later
        .signIn("organiser", "a slip")
        .signIn("organiser", requireNonNull(passwords.get("organiser")));
    assertFalse(saved().contains("Typed at length"), "signing in saved it");
    assertHolds("Saved.", later.post(FORM));
    assertHolds("Typed at length", saved());
    assertWeighted();
  }

  @Test
  void anOutdatedTextIsShownButCannotBeSavedOverTheWeights() throws Exception {
    DeskVisitor tab = as("organiser");
    tab.get(TEXT);
    check(atMembers(), LIST, HEADINGS);
    assertHolds(
        ">version = 1 # hers</pre>",
        tab.post(TEXT, "action", "save_text", control(tab, "text"), "version = 1 # hers"));
    assertHolds("weight_column", tab.page);
  }

  @Test
  void oneListsEncodingIsNotTheNextOnes() throws Exception {
    DeskVisitor tab = atMembers();
    check(tab, LIST, "encoding", "windows-1252", "keep_line", "3");
    check(tab, LIST.replace("North", "Köln"), HEADINGS);
    assertHolds("Köln", saved());
    assertHolds("Check the list: Failed", check(tab, LIST.replace("2,Bo", "Total,")));
    tab.post(MEMBERS, "action", "check_list", "keep_line", "3");
    checked(tab);
    tab.post(MEMBERS, "action", "check_list");
    assertHolds("Check the list: Done", checked(tab));
  }

  @Test
  void aListThatIsCopiedInHasNotTheLastUploadsEncoding() throws Exception {
    DeskVisitor tab = atMembers();
    check(tab, LIST, HEADINGS);
    check(tab, LIST, "encoding", "windows-1252");
    Files.writeString(dir.resolve("members.list"), LIST.replace("South", "Süd"));
    tab.post(MEMBERS, "action", "check_list");
    assertHolds("Check the list: Done", checked(tab));
    assertHolds("Süd", saved());
  }

  @Test
  void theLimitOfBitsIsEachBallots() throws Exception {
    StringBuilder text =
        new StringBuilder(
            "section_column = 'Region'\n"
                + unweighted.replaceAll("(?m)^(questions|members) .*", ""));
    for (int r = 1; r <= 17; r++) {
      text.append(
          """
          [[section]]
          name = 'Region %1$d'
          members = 1000
          [[question]]
          text = 'Seat %1$d'
          method = 'schulze'
          options = ['A', 'B', 'C', 'D', 'E', 'F', 'G']
          sections = ['Region %1$d']
          """
              .formatted(r));
    }
    Files.writeString(dir.resolve("election.toml"), text);
    assertHolds("17. Region 17", as("organiser").get("/prepare/preview"));
  }

  @Test
  void typingOutlastsHerSignIn() throws Exception {
    DeskVisitor tab = as("organiser");
    tab.get(FORM);
    var form = Map.copyOf(tab.fields);
    tab.post("/sign-out");
    tab.fields.putAll(form);
    tab.post(FORM, "action", "save_form", "title", "Typed at length");
    tab.get("/");
    tab.signIn("organiser", passwords.get("organiser"));
    assertTrue((tab.page + tab.get(FORM)).contains("Typed at length"), "her typing is gone");
  }

  @Test
  void anEmptyUploadLeadsBackToItsForm() throws Exception {
    DeskVisitor tab = atMembers();
    assertHolds("Check the list", tab.upload(MEMBERS, "check_list", "", HEADINGS));
    check(tab, LIST);
    assertWeighted();
  }

  /** After Back, a browser loads the page anew, and puts her typing into controls of its name. */
  private void assertBackChangesNothing(
      DeskVisitor tab, String path, String action, String name, String typing) throws Exception {
    String wanted = saved();
    tab.get(path);
    if (path.equals(TEXT)) {
      tab.fields.put(control(tab, "text"), wanted);
    }
    if (tab.page.contains("name=\"" + name + "\"")) {
      tab.fields.put(name, typing);
    }
    assertHolds("Saved.", tab.post(path, "action", action));
    assertEquals(wanted.strip(), saved().strip());
  }

  private static String control(DeskVisitor tab, String start) {
    return Pattern.compile("name=\"(" + start + "\\w*)\"")
        .matcher(tab.page)
        .results()
        .findFirst()
        .orElseThrow()
        .group(1);
  }

  @Test
  void theNextPersonAtHerBrowserDoesNotGetHerTyping() throws Exception {
    addStaff("olga", "--organiser");
    DeskVisitor tab = as("organiser");
    tab.get(FORM);
    var form = Map.copyOf(tab.fields);
    tab.post("/sign-out");
    tab.fields.putAll(form);
    tab.post(FORM, "action", "save_form", "title", "Typed at length");
    String kept = FORM + "?typed=" + tab.fields.get("typed");
    tab.signIn("olga", requireNonNull(passwords.get("olga")));
    assertFalse((tab.page + tab.get(kept)).contains("Typed at length"), "olga has her typing");
    tab.post("/sign-out");
    tab.signIn("Organiser", requireNonNull(passwords.get("organiser")));
    assertHolds("Typed at length", tab.page);
  }

  @Test
  void theCommandsNewPasswordChangesNothingElse() throws Exception {
    addStaff("olive", "--officer", "--limit=7");
    addStaff("olive");
    assertHolds("olive<td>Officer<td>7", as("organiser").get("/staff"));
    addStaff("olive", "--clerk");
    assertHolds("olive<td>Clerk<td>7", as("organiser").get("/staff"));
  }

  @Test
  void aPreviewOfAnEarlierDefinitionIsNotServed() throws Exception {
    DeskVisitor tab = atMembers();
    check(tab, LIST);
    tab.post("/prepare/preview", "action", "make_preview");
    String letters = "/prepare/files/preview/letters.html";
    await(tab, "/prepare/preview", letters);
    assertHolds("Al", tab.get(letters));
    tab.get(FORM);
    tab.post(FORM, "action", "save_form", "title", "Another");
    tab.get(letters);
    assertEquals(404, tab.status);
  }

  @Test
  void twoSectionsOfOneNameAreAFaultOfAnUnsignedFile() throws Exception {
    String section = "\n[[section]]\nmembers = 100\nname = ";
    Files.writeString(
        dir.resolve("election.toml"),
        "section_column = 'Region'\n"
            + unweighted.replaceAll("(?m)^members .*", "")
            + section
            + "'Gießen'"
            + section
            + "'GIESSEN'");
    assertHolds("have one name", as("organiser").get("/prepare/setup"));
  }
}
