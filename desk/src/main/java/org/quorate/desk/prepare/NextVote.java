package org.quorate.desk.prepare;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.jspecify.annotations.Nullable;
import org.quorate.base.Json;
import org.quorate.base.Require;
import org.quorate.base.SecretDraft;
import org.quorate.election.standing.Organisation;
import org.quorate.memberlist.Banding;
import org.quorate.memberlist.Csv;
import org.quorate.memberlist.Headings;
import org.quorate.protocol.definition.Definition;
import org.quorate.registrar.RegisterSession;
import org.quorate.registrar.issue.CodesFile;
import org.quorate.registrar.store.Register;
import org.quorate.results.ElectionResult;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Fills a new vote's folder from an earlier vote. It copies words and members, and never a key or a
 * code. The members are the register's, so late members and corrections carry over.
 */
public final class NextVote {
  /** The settings that an organiser would otherwise type for every vote. */
  private static final List<String> HABITS = List.of("time_zone", "erase_after_days");

  /** The settings that are numbers of members, and so do not fit a part of them. */
  private static final List<String> COUNTS = List.of("spare_codes", "minimum_turnout");

  private final OfficeFolder earlier;
  private final @Nullable RegisterSession register;

  /** {@code register} is null until the codes are out. */
  NextVote(OfficeFolder earlier, @Nullable RegisterSession register) {
    this.earlier = earlier;
    this.register = register;
  }

  /** Begins a vote that has no questions yet, with the habits of the latest one. */
  public static void begin(OfficeFolder next, String title, DeskFolder desk) throws IOException {
    ElectionDraft draft = ElectionDraft.among(desk.usual.all());
    draft.set("title", title);
    desk.latestSigned()
        .ifPresent(
            latest ->
                HABITS.stream()
                    .filter(latest.top::has)
                    .forEach(setting -> draft.top.set(setting, latest.top.get(setting))));
    next.write(draft.text());
  }

  /** Gives it the same members, in the same sections and with the same weights. */
  public void copyMembersTo(OfficeFolder next) throws IOException {
    ElectionDraft draft = next.draft();
    draft.setColumns(earlier.draft().columns());
    next.write(draft.text());
    writeMembers(next, _ -> true);
  }

  /** One for each question that can have one. Empty until the result is published. */
  public List<RunOff> runOffs() throws IOException {
    Path file = earlier.site.resolve("result/result.json");
    return Files.exists(file)
        ? Json.read(Files.readAllBytes(file), ElectionResult.class).questions().stream()
            .flatMap(question -> RunOff.of(question).stream())
            .toList()
        : List.of();
  }

  /**
   * Makes it a run-off of one question, with no times yet.
   *
   * @param number the question's, from 1
   * @param prefix gives the word for a run-off in a language, or for "" in the organiser's
   */
  public void holdRunOff(
      OfficeFolder next, int number, List<Organisation> usual, UnaryOperator<String> prefix)
      throws IOException {
    RunOff runOff =
        runOffs().stream()
            .filter(one -> one.question().number() == number)
            .findFirst()
            .orElseThrow(() -> new IllegalArgumentException("that question has no run-off."));
    ElectionDraft draft = earlier.draft();
    // It spells out the short forms of questions and options.
    var _ = new ElectionForm(draft);
    ObjectNode top = draft.top;
    ObjectNode question = (ObjectNode) top.path("question").get(number - 1);
    narrow(question, runOff);
    top.putArray("question").add(question);
    top.remove(List.of("opens", "closes", "threshold"));
    if (question.remove("sections") != null) {
      top.remove(COUNTS);
    }
    retitle(top, prefix);
    draft.seat(usual);
    Path pictures = earlier.resolve(OfficeFolder.PICTURES);
    if (Files.isDirectory(pictures)) {
      PathUtils.copyDirectory(pictures, next.resolve(OfficeFolder.PICTURES));
    }
    next.write(draft.text());
    Definition signed = open().board().manifest().definition();
    Banding banding = Banding.of(signed);
    writeMembers(next, index -> signed.sections().asks(banding.sectionAt(index), number - 1));
  }

  private static void narrow(ObjectNode question, RunOff runOff) {
    if (runOff.options().isEmpty()) {
      return;
    }
    JsonNode all = question.path("options");
    ArrayNode kept = question.putArray("options");
    for (int place : runOff.options()) {
      JsonNode option = all.get(place);
      kept.add(option.size() == 1 && option.has("text") ? option.get("text") : option);
    }
    String places = question.has("method") ? "places" : "choose";
    if (runOff.places() > 1) {
      question.put(places, runOff.places());
    } else {
      question.remove(places);
    }
  }

  private static void retitle(ObjectNode top, UnaryOperator<String> prefix) {
    if (top.get("title") instanceof ObjectNode titles) {
      for (String language : List.copyOf(titles.propertyNames())) {
        titles.put(language, prefix.apply(language) + ": " + titles.get(language).asString());
      }
    } else {
      String language = top.path("languages").path(0).asString("");
      top.put("title", prefix.apply(language) + ": " + top.path("title").asString());
    }
  }

  private RegisterSession open() {
    if (register == null) {
      throw new IllegalStateException("that vote has no register, since its codes are not made.");
    }
    return register;
  }

  /** A column of whole names beside those parts would be kept as one more, in each copy. */
  private static boolean partsSpellEveryName(Register members) throws IOException {
    List<String> others = members.columns().others();
    List<String> parts =
        Stream.of(Headings.FIRST_NAME, Headings.LAST_NAME)
            .map(meaning -> Headings.surest(meaning, others))
            .filter(column -> column >= 0)
            .map(others::get)
            .toList();
    boolean[] spell = {!parts.isEmpty() && Headings.surest(Headings.NAME, others) < 0};
    if (spell[0]) {
      members.forEachMember(
          one -> {
            String whole = String.join(" ", parts.stream().map(one.details()::get).toList());
            spell[0] &= whole.strip().equals(one.name());
          });
    }
    return spell[0];
  }

  /** {@code takes} is given a member's place in the roll. */
  private void writeMembers(OfficeFolder next, IntPredicate takes) throws IOException {
    Path list = next.uploads.resolve("members.csv");
    int count =
        open()
            .using(
                members -> {
                  List<String> others = members.columns().others();
                  boolean addsLanguage = Headings.surest(Headings.LANGUAGE, others) < 0;
                  List<String> headings = new ArrayList<>(List.of("member_id", "name", "email"));
                  boolean omitsName = partsSpellEveryName(members);
                  if (omitsName) {
                    headings.remove(1);
                  }
                  headings.addAll(others);
                  if (addsLanguage) {
                    headings.add("language");
                  }
                  int[] rows = {0};
                  try (SecretDraft file = SecretDraft.open(list)) {
                    Csv csv =
                        new Csv(file.stream(), Csv.Reader.PROGRAM, headings.toArray(String[]::new));
                    members.forEachMember(
                        one -> {
                          if (one.hasCode() && takes.test(one.index())) {
                            List<String> cells =
                                new ArrayList<>(
                                    List.of(
                                        one.id(), one.name(), CodesFile.addressCell(one.email())));
                            if (omitsName) {
                              cells.remove(1);
                            }
                            others.forEach(heading -> cells.add(one.details().get(heading)));
                            if (addsLanguage) {
                              cells.add(one.language());
                            }
                            csv.row(cells.toArray());
                            rows[0]++;
                          }
                        });
                    csv.flush();
                    file.commit();
                  }
                  return rows[0];
                });
    Require.that(count > 0, "that vote has no such members.");
    next.writeList(list, new ListChoices("", "member_id", "email", "", ""));
  }
}
