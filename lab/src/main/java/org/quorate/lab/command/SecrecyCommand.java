package org.quorate.lab.command;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.quorate.boardclient.reading.CertifiedLog;
import org.quorate.boardclient.reading.HeadTracker;
import org.quorate.boardclient.reading.PublicRecord;
import org.quorate.election.AuthorityKeyring;
import org.quorate.election.ElectionFolder;
import org.quorate.group.Entropy;
import org.quorate.lab.fixture.memory.Answers;
import org.quorate.lab.fixture.memory.CarriedNotes;
import org.quorate.lab.fixture.memory.CodeTrial;
import org.quorate.lab.fixture.memory.Colluders;
import org.quorate.lab.fixture.memory.Rehearsal;
import org.quorate.lab.fixture.memory.SecondBallotTrial;
import org.quorate.protocol.ballot.VerifiedBallot;
import org.quorate.protocol.definition.AnswerText;
import org.quorate.protocol.definition.BallotLayout;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.definition.Parameters;
import org.quorate.protocol.definition.Sharing;
import org.quorate.protocol.encoding.Entry;
import org.quorate.protocol.masking.AuthoritySecrets;
import org.quorate.protocol.roll.PublicFiles;
import org.quorate.protocol.scheme.BallotScheme;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "secrecy",
    description = {
      "Show that too few authorities learn nothing of a ballot, even with all their secrets and"
          + " every member's code, and with three others absent.",
      "It checks each set of answers against all that they"
          + " hold. Exits with 0 if every set fits.",
      "It uses an election in memory, unless given a record."
    },
    footer = {
      "%nExamples:",
      "  quorate secrecy",
      "  quorate secrecy --colluders 1,2,3,4     the control: four can read the ballot",
      "  quorate secrecy --record record --position 17 --keys a1.key,a2.key,a3.key"
    })
final class SecrecyCommand implements Callable<Integer> {
  private static final int RANDOM_CLAIMS = 3;

  static final class Recorded {
    @Option(
        names = "--record",
        required = true,
        paramLabel = "DIR",
        description = "A public record.")
    Path folder;

    @Option(
        names = "--position",
        required = true,
        paramLabel = "N",
        description = "A ballot's position in it.")
    long position;

    @Option(
        names = "--keys",
        required = true,
        split = ",",
        paramLabel = "FILE",
        description = "The colluding authorities' key files.")
    List<Path> keys;
  }

  @Spec CommandSpec spec;

  @Option(
      names = "--claim",
      paramLabel = "LIST",
      description = "Answers to explain; may be repeated. Default: all no, all yes, some random.")
  List<String> claims = new ArrayList<>();

  @Option(
      names = "--colluders",
      split = ",",
      paramLabel = "N",
      defaultValue = "1,2,3",
      description = "In memory only: who pools their secrets. Default: ${DEFAULT-VALUE}.")
  Set<Integer> colluders;

  @Option(
      names = "--second-ballot",
      description = "Instead, let one authority compare two ballots of a member, in each version.")
  boolean secondBallot;

  @ArgGroup(exclusive = false)
  @Nullable Recorded recorded;

  @Override
  public Integer call() throws IOException {
    if (secondBallot) {
      return compareBallots();
    }
    return recorded == null ? inMemory() : onRecord(recorded);
  }

  /** Version 1 is the control. */
  private int compareBallots() {
    BallotLayout layout = Rehearsal.standard(1).layout();
    boolean[] first = Answers.random(layout, Entropy.secure());
    boolean[] second = Answers.random(layout, Entropy.secure());
    PrintWriter out = spec.commandLine().getOut();
    out.printf(
        "With three authorities down, a member votes %s and then %s.%n",
        Answers.format(first), Answers.format(second));
    boolean held = true;
    for (int version = 1; version <= Definition.LATEST_VERSION; version++) {
      Optional<List<Integer>> read = SecondBallotTrial.run(version, first, second);
      held &= read.isPresent() == (version == 1);
      out.printf(
          "Version %d: one authority reads %s.%n",
          version, read.map(changes -> "her changes, " + changes).orElse("nothing"));
    }
    out.flush();
    return held ? 0 : 1;
  }

  private int inMemory() {
    BallotLayout layout = Rehearsal.standard(1).layout();
    Rehearsal election =
        Rehearsal.create(
            Rehearsal.standard(1, layout, Definition.LATEST_VERSION), Entropy.secure());
    Parameters parameters = election.manifest().parameters();
    Map<Integer, AuthoritySecrets> secrets = election.secrets(colluders);
    Set<Integer> absent =
        IntStream.rangeClosed(1, parameters.authorities())
            .filter(j -> !colluders.contains(j))
            .limit(parameters.maxAbsent())
            .boxed()
            .collect(Collectors.toCollection(TreeSet::new));
    boolean[] real = Answers.random(layout, Entropy.secure());
    PrintWriter out = spec.commandLine().getOut();
    out.printf(
        "A member votes %s while authorities %s are absent.%n", Answers.format(real), absent);

    int sealer = Collections.min(colluders);
    CarriedNotes carried = CarriedNotes.of(election, real, sealer, absent);
    int control = carried.opened(EnumSet.allOf(CarriedNotes.Found.class)).size();
    List<Integer> opened = carried.opened(Set.of(CarriedNotes.Found.DIFFIE_HELLMAN));
    out.printf(
        "Authority %d is her sealer, and carries all her masks. Even given her Diffie-Hellman key"
            + " it unwraps %d. With her ML-KEM key too it would unwrap %d.%n",
        sealer, opened.size(), control);

    Optional<boolean[]> withCodes = CodeTrial.run(election, colluders, absent, carried.ballot());
    Rehearsal old = Rehearsal.create(Rehearsal.standard(1, layout, 2), Entropy.secure());
    Optional<boolean[]> inVersion2 =
        CodeTrial.run(old, colluders, absent, old.ballots(0, List.of(real), absent).getFirst());
    out.printf(
        "With every member's code too, the colluders read %s. In version 2 they would read %s.%n",
        withCodes.map(Answers::format).orElse("nothing"),
        inVersion2.map(Answers::format).orElse("nothing"));

    int status = explain(election.manifest(), election, secrets, carried.ballot());
    boolean controlsFailed =
        control == parameters.authorities() - absent.size() && inVersion2.isPresent();
    return opened.isEmpty() && withCodes.isEmpty() && controlsFailed ? status : 1;
  }

  private int onRecord(Recorded where) throws IOException {
    ElectionFolder election = ElectionFolder.open(where.folder);
    Map<Integer, AuthoritySecrets> secrets = new TreeMap<>();
    for (Path file : where.keys) {
      AuthorityKeyring keys = AuthorityKeyring.read(file);
      secrets.put(keys.numberIn(election.definition()), keys.secrets());
    }
    try (PublicRecord record = PublicRecord.folder(where.folder)) {
      HeadTracker heads = new HeadTracker(record, election.manifest(), _ -> {});
      CertifiedLog log = heads.refresh();
      long position = where.position;
      if (position < 0
          || position >= log.size()
          || Entry.kind(log.entry(position)) != Entry.Kind.BALLOT) {
        throw new IllegalArgumentException(
            "the record has no ballot at position "
                + position
                + "; ballots lie between the manifest, at 0, and the close");
      }
      return explain(election.manifest(), election, secrets, log.entry(position));
    }
  }

  private int explain(
      Manifest manifest, PublicFiles files, Map<Integer, AuthoritySecrets> secrets, byte[] entry) {
    VerifiedBallot ballot =
        BallotScheme.of(manifest).verifier(files).verify(List.of(entry)).getFirst().value();
    Colluders coalition = Colluders.of(manifest, secrets, ballot);
    PrintWriter out = spec.commandLine().getOut();
    out.printf(
        "The colluders hold the shares of authorities %s. It takes %d to read a ballot.%n",
        coalition.sharesHeld(), manifest.parameters().threshold());
    boolean allFit = true;
    BallotLayout layout = manifest.parameters().shape(ballot.member()).layout();
    for (boolean[] claim : claims(layout)) {
      Optional<String> objection = coalition.ruleOut(Sharing.bits(layout.allBits(claim)));
      allFit &= objection.isEmpty();
      String verdict = objection.map(cause -> "ruled out: " + cause).orElse("fits all they know");
      out.println("  " + Answers.show(layout, claim) + "  " + verdict);
    }
    Optional<boolean[]> read = coalition.read();
    read.ifPresent(
        answers -> out.println("They read the ballot: " + Answers.show(layout, answers) + "."));
    out.flush();
    return allFit && read.isEmpty() ? 0 : 1;
  }

  private List<boolean[]> claims(BallotLayout layout) {
    if (!claims.isEmpty()) {
      return claims.stream().map(claim -> AnswerText.parse(layout, claim)).toList();
    }
    boolean[] allYes = layout.mark(Collections.nCopies(layout.rules().size(), List.of(0)));
    List<boolean[]> all = new ArrayList<>(List.of(layout.unmarked(), allYes));
    for (int i = 0; i < RANDOM_CLAIMS; i++) {
      all.add(Answers.random(layout, Entropy.secure()));
    }
    return all;
  }
}
