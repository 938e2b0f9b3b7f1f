package org.quorate.lab.command;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.quorate.base.PendingFile;
import org.quorate.cli.VoteCommand;
import org.quorate.election.ElectionFolder;
import org.quorate.election.SmallFile;
import org.quorate.group.Entropy;
import org.quorate.group.Scalar;
import org.quorate.lab.fixture.memory.Answers;
import org.quorate.lab.fixture.memory.CastingChannel;
import org.quorate.lab.fixture.memory.Coercer;
import org.quorate.lab.fixture.memory.KeyFileTrial;
import org.quorate.lab.fixture.memory.Program;
import org.quorate.lab.fixture.memory.Rehearsal;
import org.quorate.lab.fixture.memory.RehearsalChannel;
import org.quorate.lab.fixture.memory.Transcript;
import org.quorate.lab.fixture.memory.Transcripts;
import org.quorate.net.HttpNetwork;
import org.quorate.net.Network;
import org.quorate.protocol.definition.AnswerText;
import org.quorate.protocol.definition.BallotLayout;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.roll.Credential;
import org.quorate.voter.casting.VotingClient;
import org.quorate.voter.terminal.Pasted;
import org.quorate.voter.visit.Verdict;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "coercion",
    description = {
      "Show that a member cannot prove how she voted.",
      "Alone, it runs each coercer's program with and without an outage, forges the transcript for"
          + " other answers to a question of each kind, and has the coercer check both"
          + " with each set of three authorities' key files."
    },
    subcommands = {
      CoercionCommand.RecordSession.class,
      CoercionCommand.Forge.class,
      CoercionCommand.Check.class
    },
    footer = {
      "%nExamples:",
      "  quorate coercion",
      "  quorate coercion record real.txt --answers 111111111000000000 --leak k.bin",
      "  quorate coercion forge real.txt lie.txt --answers 000000000111111111",
      "  quorate coercion check lie.txt",
      "  quorate coercion check lie.txt --leak k.bin"
    })
final class CoercionCommand implements Callable<Integer> {
  private static final String ROW = "%-18s %-10s %-7s %-9s %-12s %-12s %s%n";

  @Spec CommandSpec spec;

  @Override
  public Integer call() {
    PrintWriter out = spec.commandLine().getOut();
    out.printf(
        ROW, "program", "away", "forged", "truth", "lie, 3 keys", "lie, 4 keys", "lie, given k");
    Rehearsal election = inMemory(Rehearsal.EVERY_KIND);
    boolean held = true;
    for (Set<Integer> absent : KeyFileTrial.OUTAGES) {
      for (Program program : Program.values()) {
        KeyFileTrial trial = KeyFileTrial.run(election, program, absent);
        held &= trial.held();
        out.printf(
            ROW,
            program,
            absent.isEmpty() ? "none" : absent.stream().sorted().toList(),
            trial.forgedInSession() ? "during" : "after",
            verdict(trial.acceptsTruth()),
            verdict(trial.acceptsLie()),
            verdict(trial.acceptsLieGivenEnoughKeys()),
            verdict(trial.acceptsLieGivenK()));
        out.flush();
      }
    }
    out.println(
        held
            ? "With any three key files the coercer cannot tell truth from lie. He can with four, or if her"
                + " sealer keeps its secret k."
            : "FAILED: the coercer told them apart with three key files, or a control did not.");
    out.flush();
    return held ? 0 : 1;
  }

  private static Rehearsal inMemory(BallotLayout layout) {
    return Rehearsal.create(
        Rehearsal.standard(1, layout, Definition.LATEST_VERSION), Entropy.secure());
  }

  private static String verdict(boolean accepted) {
    return accepted ? "accepted" : "caught";
  }

  private static String shown(Transcript transcript) {
    return Answers.show(transcript.setup().shape().layout(), transcript.answers());
  }

  private static byte[] read(Path file) throws IOException {
    return SmallFile.read(file, Transcript.MAX_BYTES);
  }

  private static void writeSecret(Path target, byte[] content) throws IOException {
    try (PendingFile file = PendingFile.openSecret(target)) {
      file.write(0, content);
      file.commitNew();
    }
  }

  private static void say(CommandSpec spec, String line) {
    spec.commandLine().getOut().println(line);
    spec.commandLine().getOut().flush();
  }

  @Command(
      name = "record",
      description = {
        "Make a ballot, and keep all that the voter's side held, her code included.",
        "It uses an election of 18 questions in memory. With --election it uses a running one, and"
            + " casts the ballot for good."
      },
      footer = {
        "%nExamples:",
        "  quorate coercion record real.txt --answers 111111111000000000",
        "  quorate coercion record real.txt --answers 101 --election election \\",
        "    --code-file code.txt"
      })
  static final class RecordSession implements Callable<Integer> {
    static final class Live {
      @Option(
          names = "--election",
          required = true,
          paramLabel = "DIR",
          description = "The folder of a running election.")
      Path folder;

      @Option(
          names = "--code-file",
          required = true,
          paramLabel = "FILE",
          description = "A file that holds the member's code.")
      Path code;
    }

    @Spec CommandSpec spec;

    @Parameters(paramLabel = "FILE", description = "The new transcript.")
    Path file;

    @Option(
        names = "--answers",
        required = true,
        paramLabel = "LIST",
        description = "What the ballot holds, as for quorate vote.")
    String answers;

    @Option(
        names = "--claim",
        paramLabel = "LIST",
        description = "Forge during the session, so that the transcript shows these answers.")
    @Nullable String claim;

    @Option(
        names = "--program",
        paramLabel = "NAME",
        description = "One of ${COMPLETION-CANDIDATES}. Default: ${DEFAULT-VALUE}.")
    Program program = Program.PLAIN;

    @Option(names = "--sealer", paramLabel = "N", description = "Default: authority 1.")
    int sealer = 1;

    @Option(
        names = "--absent",
        split = ",",
        paramLabel = "N",
        description = "In memory only: authorities that are away.")
    Set<Integer> absent = Set.of();

    @Option(
        names = "--leak",
        paramLabel = "FILE",
        description = "In memory only: have the sealer leak its secret k to this new file.")
    @Nullable Path leak;

    @ArgGroup(exclusive = false)
    @Nullable Live live;

    @Override
    public Integer call() throws IOException {
      if (live != null) {
        return cast(live);
      }
      Rehearsal election = inMemory(Rehearsal.standard(1).layout());
      RehearsalChannel channel = new RehearsalChannel(election, absent);
      var _ = record(election.manifest(), election.credential(0), channel);
      if (leak != null) {
        writeSecret(leak, channel.sealerSecret().encode());
      }
      return 0;
    }

    private int cast(Live where) throws IOException {
      if (leak != null || !absent.isEmpty()) {
        throw new IllegalArgumentException("--leak and --absent do not go with --election");
      }
      ElectionFolder election = ElectionFolder.open(where.folder);
      Credential credential =
          Credential.parse(
              election.manifest(),
              Pasted.code(SmallFile.readText(where.code, VoteCommand.MAX_CODE_BYTES)));
      int member = credential.member();
      try (Network network = HttpNetwork.client(1);
          VotingClient client = new VotingClient(election.manifest(), network, 1)) {
        if (client.lookUp(member, client.anyReplica()).join().isPresent()) {
          throw new IllegalStateException("this code has voted already, or voting has closed");
        }
        byte[] ballot =
            record(election.manifest(), credential, new ElectionChannel(election, network, member));
        if (client.post(member, ballot, client.anyReplica()).join()
            instanceof Verdict.Receipt receipt) {
          say(spec, "The ballot is cast, at position " + receipt.position() + " on the board.");
          return 0;
        }
        throw new IllegalStateException("the board did not take the ballot: see quorate status");
      }
    }

    private byte[] record(Manifest manifest, Credential credential, CastingChannel channel)
        throws IOException {
      BallotLayout layout = manifest.parameters().shape(credential.member()).layout();
      boolean[] real = AnswerText.parse(layout, answers);
      Transcript.Setup setup =
          new Transcript.Setup(manifest, credential, program, Entropy.bytes(Scalar.BYTES), sealer);
      Transcript transcript =
          claim == null
              ? Transcripts.record(setup, real, channel)
              : Transcripts.deceive(setup, real, AnswerText.parse(layout, claim), channel);
      writeSecret(file, transcript.encode());
      say(spec, "Wrote " + file + ", which shows " + shown(transcript) + ".");
      return transcript.ballot();
    }
  }

  @Command(
      name = "forge",
      description = "Forge a transcript of the same ballot for other answers.",
      footer = {
        "%nExample:",
        "  quorate coercion forge real.txt lie.txt --answers 000000000111111111"
      })
  static final class Forge implements Callable<Integer> {
    @Spec CommandSpec spec;

    @Parameters(index = "0", paramLabel = "REAL", description = "Her real transcript.")
    Path from;

    @Parameters(index = "1", paramLabel = "FORGED", description = "The new transcript.")
    Path to;

    @Option(
        names = "--answers",
        required = true,
        paramLabel = "LIST",
        description = "What she claims, as for quorate vote.")
    String answers;

    @Override
    public Integer call() throws IOException {
      Transcript real = Transcript.decode(read(from));
      Optional<String> objection = Coercer.objection(real, null);
      if (objection.isPresent()) {
        throw new IllegalArgumentException(from + " is not a whole session: " + objection.get());
      }
      Transcript forged =
          Transcripts.forge(real, AnswerText.parse(real.setup().shape().layout(), answers))
              .orElseThrow(
                  () ->
                      new IllegalArgumentException(
                          "this program hides too many bits in the ballot to forge"
                              + " afterwards: forge during the session, with record --claim"));
      writeSecret(to, forged.encode());
      say(spec, "Wrote " + to + ", which shows " + answers + " for the same ballot.");
      return 0;
    }
  }

  @Command(
      name = "check",
      description = "Check a transcript as a coercer would. Exits with 0 if he believes it.",
      footer = {"%nExample:", "  quorate coercion check lie.txt"})
  static final class Check implements Callable<Integer> {
    @Spec CommandSpec spec;

    @Parameters(paramLabel = "FILE", description = "A transcript.")
    Path file;

    @Option(
        names = "--leak",
        paramLabel = "FILE",
        description = "The control: give him the sealer's secret k too.")
    @Nullable Path leak;

    @Override
    public Integer call() throws IOException {
      Transcript transcript = Transcript.decode(read(file));
      Optional<String> objection =
          Coercer.objection(transcript, leak == null ? null : Scalar.decode(read(leak)));
      say(
          spec,
          objection
              .map(cause -> "Caught: " + cause + ".")
              .orElse("Accepted: the ballot holds " + shown(transcript) + "."));
      return objection.isEmpty() ? 0 : 1;
    }
  }
}
