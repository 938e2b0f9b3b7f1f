package org.quorate.results.paper;

import static java.util.stream.Collectors.joining;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.quorate.audit.AuditReport;
import org.quorate.audit.PaperAudit;
import org.quorate.base.PendingFile;
import org.quorate.base.Require;
import org.quorate.election.Card;
import org.quorate.election.ElectionFolder;
import org.quorate.election.Progress;
import org.quorate.election.SafeText;
import org.quorate.election.SmallFile;
import org.quorate.group.SigningKey;
import org.quorate.memberlist.Csv;
import org.quorate.memberlist.FilledSheet;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.definition.PaperVoting;
import org.quorate.protocol.definition.Parameters;
import org.quorate.protocol.definition.Sections;
import org.quorate.protocol.paper.Appointment;
import org.quorate.protocol.paper.Envelopes;
import org.quorate.protocol.paper.PaperGroups;
import org.quorate.protocol.roll.EnvelopeCode;
import org.quorate.protocol.roll.PublicFiles;
import org.quorate.registrar.migration.CancelledLetters;

/** The envelopes that came: which to set aside unopened, and into which pile each other goes. */
public final class EnvelopeSort {
  /** Room for seven million codes. */
  private static final int MAX_BYTES = 1 << 30;

  /** A terminal gets this many lines of a list. */
  private static final int MOST_SHOWN = 20;

  /** {@code owner} is the roll index that its member had at the close. */
  private record Received(
      long line,
      EnvelopeCode code,
      int owner,
      Optional<String> whySetAside,
      boolean mayStandForAnother) {
    boolean isOfReplacedCode() {
      return owner != code.member();
    }
  }

  final AuditReport report;
  final Manifest manifest;
  final SigningKey key;
  final List<Appointment> appointments;
  final Envelopes accepted;
  final SignedNote.Opened opened;
  final PaperGroups groups;
  final SignedNote note;
  private final List<Received> received;

  /**
   * Sorts by the log.
   *
   * @param report the audit of the record in {@code record}
   * @param keyFile where the key came from
   * @param appointed a deputy's appointments, or none for the paper officer
   * @param list a text file with each envelope's code on a line
   * @param cancelled the registrar's {@link CancelledLetters}, if she has given them
   */
  public EnvelopeSort(
      AuditReport report,
      Path record,
      SigningKey key,
      Path keyFile,
      List<Path> appointed,
      Path list,
      @Nullable Path cancelled)
      throws IOException {
    if (!report.ok()) {
      throw new IllegalArgumentException("the record fails its audit: " + report.problem());
    }
    this.report = report;
    this.key = key;
    manifest = Objects.requireNonNull(report.manifest());
    PaperVoting paper =
        manifest
            .definition()
            .paperVoting()
            .orElseThrow(
                () ->
                    new IllegalArgumentException(
                        "this election takes no paper ballots: its file did not have paper = true."));
    appointments = appointmentsIn(appointed);
    if (!Appointment.signerUnder(manifest, appointments).equals(key.verifyingKey())) {
      throw new IllegalArgumentException(
          "these are not the paper officer's keys. Hers have the fingerprint "
              + Card.officer(paper.key().encode()).fingerprint()
              + ".");
    }
    if (report.yes() == null) {
      throw new IllegalStateException(
          "the online count is not in this record. Open no envelope yet. Run `quorate mirror` again once voting has closed and the authorities have opened.");
    }
    CancelledLetters letters =
        cancelled == null ? CancelledLetters.NOT_GIVEN : CancelledLetters.read(manifest, cancelled);
    received =
        read(
            list,
            ElectionFolder.openAndCheck(record, Progress.NONE),
            paper.version() == 1 ? letters::cancels : (_, _) -> false);
    List<Received> counted =
        received.stream()
            .filter(each -> each.whySetAside.isEmpty())
            .sorted(Comparator.comparingInt(Received::owner))
            .toList();
    accepted =
        new Envelopes(
            counted.stream().map(Received::owner).toList(),
            counted.stream()
                .filter(_ -> EnvelopeCode.areSigned(manifest.definition()))
                .map(each -> new Envelopes.Letter(each.code.member(), each.code.signature()))
                .toList());
    opened =
        new SignedNote.Opened(
            accepted,
            counted.stream().map(Received::code).toList(),
            EnvelopeCode.areSigned(manifest.definition())
                || counted.stream().noneMatch(Received::mayStandForAnother));
    note = new SignedNote(manifest, keyFile, record);
    note.requireNoOther(opened);
    groups = new PaperGroups(manifest.definition(), accepted.byBand(manifest.parameters()));
  }

  /** The threshold of them, in order, if there are so many. */
  private List<Appointment> appointmentsIn(List<Path> files) throws IOException {
    Map<Integer, Appointment> byAuthority = new TreeMap<>();
    for (Path file : files) {
      try {
        Appointment one = Appointment.decode(manifest, SmallFile.read(file, Appointment.BYTES));
        Require.that(one.deputy().equals(key.verifyingKey()), "it appoints another key than yours");
        byAuthority.put(one.authority(), one);
      } catch (IllegalArgumentException e) {
        throw new IllegalArgumentException("cannot use " + file + ": " + e.getMessage(), e);
      }
    }
    return byAuthority.values().stream().limit(manifest.definition().threshold()).toList();
  }

  /** A slip must not cost a member her vote, so every line must be right before any is sorted. */
  private List<Received> read(Path list, PublicFiles roll, BiPredicate<Integer, Integer> cancels)
      throws IOException {
    PaperAudit log = Objects.requireNonNull(report.paper());
    List<FilledSheet.Row> rows = rowsOf(list);
    List<String> lines = rows.stream().map(row -> String.join("", row.cells())).toList();
    List<Optional<EnvelopeCode>> codes =
        lines.parallelStream().map(line -> EnvelopeCode.check(manifest, roll, key, line)).toList();
    EnvelopeOwners owners =
        new EnvelopeOwners(
            manifest.parameters(), log, cancels, codes.stream().flatMap(Optional::stream).toList());
    // A member could sign her index twice, with other letters.
    Map<Map.Entry<Integer, EnvelopeCode.Rule>, Received> all = new LinkedHashMap<>();
    List<String> faults = new ArrayList<>();
    for (int row = 0; row < rows.size(); row++) {
      long line = rows.get(row).line();
      EnvelopeCode code = codes.get(row).orElse(null);
      if (code != null) {
        Received earlier =
            all.putIfAbsent(
                Map.entry(code.member(), code.rule()),
                new Received(
                    line,
                    code,
                    owners.owner(code),
                    owners.whySetAside(code),
                    owners.mayStandForAnother(code)));
        if (earlier != null) {
          faults.add(
              "line %d repeats line %d. Delete it. If there are two envelopes, set the later one aside."
                  .formatted(line, earlier.line));
        }
      } else if (!EnvelopeCode.isWellFormed(manifest.definition(), lines.get(row))) {
        faults.add(
            "line %d must hold one whole envelope code, and nothing else. Scan or type it again, or delete it if it is a heading."
                .formatted(line));
      } else {
        faults.add(
            "line %d is not an envelope's code in this election. Type it again. If it stands so on the envelope, set that aside and delete the line."
                .formatted(line));
      }
    }
    if (!faults.isEmpty()) {
      throw new IllegalArgumentException(list + ":\n" + some(faults));
    }
    return List.copyOf(all.values());
  }

  private static List<FilledSheet.Row> rowsOf(Path list) throws IOException {
    try {
      Require.that(
          Files.size(list) <= MAX_BYTES && Files.isRegularFile(list),
          "it must be a saved file of at most 1 GiB.");
      return FilledSheet.read(list);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(list + ": " + e.getMessage(), e);
    }
  }

  static String some(List<String> lines) {
    return lines.stream().limit(MOST_SHOWN).map(line -> "  " + line).collect(joining("\n"))
        + (lines.size() > MOST_SHOWN ? "\n  and " + (lines.size() - MOST_SHOWN) + " more" : "");
  }

  /** Writes piles.csv and a blank counts.csv. It replaces neither, since she may have begun. */
  public void writeTo(Path folder) throws IOException {
    PendingFile.createFolder(folder);
    PendingFile.create(
        folder.resolve("counts.csv"), CountSheet.blank(manifest.definition(), groups));
    PendingFile.create(folder.resolve("piles.csv"), piles());
  }

  private byte[] piles() throws IOException {
    Map<List<Integer>, Integer> bySectionAndWeight = new HashMap<>();
    List<List<Integer>> sections = groups.groups();
    int number = 0;
    for (PaperGroups.Pile pile : groups.piles()) {
      number++;
      for (int section : sections.get(pile.group())) {
        bySectionAndWeight.put(List.of(section, pile.weight()), number);
      }
    }
    Parameters parameters = manifest.parameters();
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    Csv csv =
        new Csv(
            bytes,
            Csv.Reader.SPREADSHEET,
            "line",
            "envelope",
            "pile",
            "set_aside",
            "code_replaced");
    for (Received each : received) {
      Sections.Band band = parameters.sections().bands().get(parameters.band(each.owner));
      Object pile =
          each.whySetAside.isPresent()
              ? ""
              : Objects.requireNonNull(
                  bySectionAndWeight.get(List.of(band.section(), band.weight())));
      csv.row(
          each.line,
          each.code.shortly(),
          pile,
          each.whySetAside.orElse(""),
          each.isOfReplacedCode() ? "yes" : "");
    }
    csv.flush();
    return bytes.toByteArray();
  }

  public boolean hasNothingToCount() {
    return groups.ballots() == 0;
  }

  public String text() {
    List<String> aside =
        received.stream()
            .flatMap(
                each ->
                    each
                        .whySetAside
                        .map(why -> each.code.shortly() + " (line " + each.line + "): " + why)
                        .stream())
            .toList();
    Sections sections = manifest.parameters().sections();
    List<List<Integer>> all = groups.groups();
    List<String> piles = new ArrayList<>();
    for (PaperGroups.Pile pile : groups.piles()) {
      String names = all.get(pile.group()).stream().map(sections::name).collect(joining(" + "));
      piles.add(
          "pile %d (%s, weight %d): %d"
              .formatted(piles.size() + 1, SafeText.spelled(names), pile.weight(), pile.ballots()));
    }
    return Stream.of(
            "Envelopes received: " + received.size(),
            "To set aside, unopened: " + aside.size(),
            some(aside),
            "To count: " + groups.ballots(),
            some(piles))
        .filter(line -> !line.isEmpty())
        .collect(joining("\n"));
  }
}
