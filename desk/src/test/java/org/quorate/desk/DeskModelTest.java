package org.quorate.desk;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.quorate.desk.OfficeDesk.CODES;
import static org.quorate.registrar.OpenRoll.assertHolds;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Predicate;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.quorate.desk.prepare.OrganiserSteps.LettersFor;
import org.quorate.registrar.MemberRow;
import org.quorate.registrar.OpenRoll;
import org.quorate.registrar.changes.Amender;
import org.quorate.registrar.changes.Corrector;

/**
 * The desk's steps in random order, through its pages. The model knows only what arrived in
 * mailboxes and what the organiser opened. After each step no page fails, page 5 counts those with
 * no code as the model does, and no member's only code has been deleted. -Dseeds=N runs more.
 */
@Timeout(300)
class DeskModelTest {
  private static final int STEPS = 30;
  private static final List<String> PAGES =
      List.of("/prepare/preview", "/prepare/result", "/approvals", "/overview", "/log", CODES);

  private enum Step {
    SEND_CODES,
    MAKE_LETTERS,
    OPEN_LETTERS,
    REMIND,
    DELETE_CODES,
    LATE_MEMBER,
    NEW_CODE,
    NEW_ADDRESS,
    REFUSE_HER_MAIL,
    REVOKE,
    VOTE,
    RESTART
  }

  private static final class Member {
    final String id;
    String email;
    boolean isRefused;
    boolean hasVoted;
    boolean hasFirstCode = true;
    boolean hasLetter;
    String codeWentTo = "nowhere";

    Member(String id, String email) {
      this.id = id;
      this.email = email;
    }

    boolean hasCode() {
      return hasVoted || !hasFirstCode || hasLetter || codeWentTo.equals(email);
    }

    boolean takesMail() {
      return !email.isEmpty() && !isRefused;
    }
  }

  private final List<Member> members = new ArrayList<>();
  private final List<String> history = new ArrayList<>();
  private OfficeDesk at;
  private Random random;

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 8));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void anyOrderOfSteps(int seed, @TempDir Path dir) throws Exception {
    random = new Random(seed);
    IntStream.rangeClosed(1, 6)
        .forEach(i -> members.add(new Member("M" + i, "m" + i + "@example.org")));
    try (OfficeDesk desk = new OfficeDesk(dir, members.size(), STEPS)) {
      at = desk;
      at.relay.onRecipient =
          to -> emails(one -> one.isRefused).contains(to) ? "550 5.1.1 no such user" : "250 ok";
      for (int i = 0; i < STEPS; i++) {
        Step step = anyOf(List.of(Step.values()));
        Member member = anyOf(members);
        history.add(step + " " + member.id);
        take(step, member);
        check();
      }
    } catch (AssertionError e) {
      throw new AssertionError("seed " + seed + ", after " + history, e);
    }
  }

  private <T> T anyOf(List<T> all) {
    return all.get(random.nextInt(all.size()));
  }

  private List<String> emails(Predicate<Member> which) {
    return members.stream().filter(which).map(one -> one.email).sorted().toList();
  }

  private List<String> recipients() throws Exception {
    return at.mails().stream().map(OfficeDesk.Mail::to).sorted().toList();
  }

  private boolean hasCodesFile() {
    return Files.exists(at.office.resolve("codes.csv"));
  }

  private void take(Step step, Member member) throws Exception {
    switch (step) {
      case SEND_CODES -> sendCodes();
      case MAKE_LETTERS -> {
        LettersFor whom = anyOf(List.of(LettersFor.values()));
        assertHolds(
            "Make letters to print: " + (hasCodesFile() ? "Done" : "Failed"),
            at.press("write_letters", "whom", whom.name()));
      }
      case OPEN_LETTERS -> openLetters();
      case REMIND -> remind();
      case DELETE_CODES -> {
        boolean stays = hasCodesFile() && !members.stream().allMatch(Member::hasCode);
        at.press("delete_codes", "sure", "on");
        assertEquals(stays, hasCodesFile());
      }
      case LATE_MEMBER -> addLateMember();
      case NEW_CODE -> {
        at.olive.get("/member?id=" + member.id);
        boolean isSent = at.olive.post("/new-code").contains("has been sent");
        assertEquals(member.takesMail() && !member.hasVoted, isSent, at.olive.page);
        assertEquals(isSent ? List.of(member.email) : List.of(), recipients());
        member.hasFirstCode &= !isSent;
      }
      case NEW_ADDRESS -> {
        member.email = random.nextBoolean() ? "" : "new" + history.size() + "@example.org";
        member.isRefused = false;
        var _ =
            new Corrector(at.desk, null)
                .run(
                    MemberRow.named(member.id, "", member.email.isEmpty() ? "none" : member.email));
      }
      case REFUSE_HER_MAIL -> member.isRefused = !member.isRefused;
      case REVOKE -> {
        if (!member.hasVoted
            && history.stream().filter(one -> one.startsWith("REVOKE")).count() < 3) {
          var _ =
              new Amender(at.desk, Amender.Action.REVOKE, Amender.Permit.NONE, null)
                  .run(List.of(OpenRoll.id(member.id)), _ -> {});
          members.remove(member);
        }
      }
      case VOTE -> {
        if (member.hasCode() && !member.hasVoted) {
          at.roll.board.vote(at.live.find(member.id).orElseThrow().index());
          member.hasVoted = true;
        }
      }
      case RESTART -> at.restart();
    }
  }

  private void sendCodes() throws Exception {
    Predicate<Member> due =
        one ->
            hasCodesFile()
                && one.hasFirstCode
                && !one.hasVoted
                && one.takesMail()
                && !one.codeWentTo.equals(one.email);
    at.press("send_codes");
    assertEquals(emails(due), recipients());
    members.stream().filter(due).forEach(one -> one.codeWentTo = one.email);
  }

  private void openLetters() throws Exception {
    String page = at.organiser.get(CODES);
    for (MatchResult link :
        Pattern.compile("/prepare/files/letters/[^\"]+").matcher(page).results().toList()) {
      String letters = at.organiser.get(link.group());
      for (Member member : members) {
        if (letters.contains("Dear " + member.id.replace("M", "Member ") + ",")) {
          assertTrue(member.hasFirstCode, "a letter has the revoked code of " + member.id);
          member.hasLetter = true;
        }
      }
    }
  }

  /** With the number that the page offers, each press is a further reminder. */
  private void remind() throws Exception {
    String page = at.press("send_reminders");
    List<String> reminded = recipients();
    assertEquals(emails(one -> one.hasCode() && !one.hasVoted && one.takesMail()), reminded);
    if (reminded.isEmpty() && !members.stream().allMatch(one -> one.hasVoted)) {
      assertHolds("Remind those who have not voted: Failed", page);
    }
  }

  private void addLateMember() throws Exception {
    Member late = new Member("L" + history.size(), "late" + history.size() + "@example.org");
    at.organiser.get("/add");
    at.organiser.post(
        "/add", "id", late.id, "name", "Late " + late.id, "email", late.email, "cell2", "North");
    at.olive.get("/approvals");
    assertHolds("has been sent", at.olive.post("/approve"));
    assertEquals(List.of(late.email), recipients());
    late.hasFirstCode = false;
    members.add(late);
  }

  private void check() throws Exception {
    at.live.refresh();
    for (String path : PAGES) {
      String page = at.organiser.get(path);
      assertEquals(200, at.organiser.status, path + ": " + page);
    }
    assertHolds(
        "Not sent yet<td>" + members.stream().filter(one -> !one.hasCode()).count() + "\n",
        at.organiser.page);
  }
}
