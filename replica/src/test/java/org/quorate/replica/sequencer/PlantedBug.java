package org.quorate.replica.sequencer;

import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import org.quorate.replica.SourceEdit;

/** Bugs that the simulator must find. */
enum PlantedBug {
  SMALL_QUORUM("consensus", "Membership", "return size - faults();", "return size - faults() - 1;"),
  FINALIZES_AFTER_NULLIFYING(
      "consensus", "Simplex", "&& tree.at(number).vote(Kind.NULLIFY, self) == null", ""),
  VOTES_BEFORE_THE_PARENT_IS_NOTARIZED(
      "consensus", "BlockTree", "return isNotarized(parent) ?", "return true ?"),
  SKIPS_ROUNDS_NOT_NULLIFIED("consensus", "BlockTree", "if (!isNullified(skipped))", "if (false)"),
  COUNTS_A_SIGNER_TWICE(
      "consensus",
      "QuorumCertificate",
      "!members.isQuorum(signatures.stream().map(ReplicaSignature::replica).toList())",
      "signatures.size() < members.quorum()"),
  COUNTS_FORGED_VOTES("consensus", "Round", "if (!valid[i])", "if (false)"),
  TRUSTS_ITS_DISK("consensus", "Recovery", "abstainsThrough = round + 1;", "abstainsThrough = 0;"),
  ABSTAINS_ONE_ROUND_TOO_FEW(
      "consensus", "Recovery", "abstainsThrough = round + 1;", "abstainsThrough = round;"),
  BELIEVES_STALE_REPORTS(
      "consensus",
      "RollCalls",
      "call.number() <= status.echo() && status.echo() <= latest",
      "true"),
  NEVER_ENDS_A_DOUBTFUL_ROUND(
      "consensus",
      "Recovery",
      "return toVote.areEnough(round.givenUpCount(), now, effects);",
      "return false;"),
  NEVER_REPEATS_VOTES("consensus", "Repair", "effects.repeatToAll(own);", ""),
  FORGETS_BLOCKS_IT_VOTED_FOR("consensus", "Simplex", "effects.record(block); cast(", "cast("),
  SENDS_VOTES_UNSYNCED("replica/sequencer", "SequencerCore", "journal.sync();", ""),
  SIGNS_HEADS_UNSYNCED("replica/sequencer", "ChainStore", "log.sync();", ""),
  SIGNS_HEADS_BEFORE_CATCHING_UP(
      "replica/sequencer", "SequencerCore", "simplex.isReady() ? heads", "true ? heads"),
  VOTES_FOR_OLD_PAYLOADS(
      "replica/sequencer",
      "SequencerCore",
      "if (!Payload.isCurrent(block.payload()))",
      "if (false)"),
  COUNTS_FORGED_HEADS(
      "replica/sequencer",
      "HeadCertifier",
      "if (!heads.verifies(own.head(), chosen))",
      "if (false)"),
  TOO_FEW_VERIFIERS(
      "replica/sequencer",
      "Certificate",
      "count() > members.faults()",
      "count() >= members.faults()"),

  SKIPS_THE_PROOFS("replica/acks", "BatchAcker", "verify ? verify(batch)", "false ? verify(batch)"),
  SIGNS_AS_VERIFIER_UNASKED(
      "replica/acks", "BatchAcker", "storeAndSign(batch, verify)", "storeAndSign(batch, true)"),
  COUNTS_FORGED_ACKS("replica/acks", "BatchCertifier", "if (!valid[i])", "if (false)"),
  ASKS_TOO_FEW_TO_VERIFY(
      "replica/acks",
      "BatchCertifier",
      "boolean verify = verifiers <= members.faults()",
      "boolean verify = flight.asks.isEmpty()"),
  ACCEPTS_FORGED_CERTIFICATES(
      "replica/sequencer", "CertificateChecker", "if (!check(unknown, now))", "if (false)"),
  PROPOSES_FORGED_ACKS(
      "replica/sequencer", "AckTable", "!taken.isEmpty() && !checker.test(taken)", "taken == null"),
  LOGS_A_MEMBER_TWICE("protocol/entries", "LogRule", "if (voted.get(member))", "if (false)"),
  IGNORES_CHECKSUMS("base", "RecordLog", "frame.getInt() != Checksum.of(record)", "false");

  private final String folder;
  private final String type;
  private final String right;
  private final String wrong;

  PlantedBug(String folder, String type, String right, String wrong) {
    this.folder = folder;
    this.type = type;
    this.right = right;
    this.wrong = wrong;
  }

  /** Returns the first failure among the seeds below the limit. */
  Optional<String> hunt(Path scratch, int seeds) throws IOException, ReflectiveOperationException {
    String classPath = System.getProperty("java.class.path");
    new SourceEdit(folder, type, right, wrong).compileInto(scratch);
    List<URL> urls = new ArrayList<>(List.of(scratch.toUri().toURL()));
    for (String entry :
        Pattern.compile(java.io.File.pathSeparator).splitAsStream(classPath).toList()) {
      urls.add(Path.of(entry).toUri().toURL());
    }
    try (URLClassLoader loader =
        new URLClassLoader(urls.toArray(URL[]::new), ClassLoader.getPlatformClassLoader())) {
      Method run = loader.loadClass(Chaos.class.getName()).getDeclaredMethod("run", long.class);
      run.setAccessible(true);
      for (long seed = 0; seed < seeds; seed++) {
        try {
          run.invoke(null, seed);
        } catch (InvocationTargetException e) {
          if (e.getCause() instanceof AssertionError found) {
            return Optional.of(found.getMessage());
          }
          throw e;
        }
      }
    }
    return Optional.empty();
  }
}
