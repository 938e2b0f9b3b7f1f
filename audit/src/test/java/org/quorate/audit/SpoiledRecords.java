package org.quorate.audit;

import static org.quorate.audit.TestElection.flip;
import static org.quorate.audit.TestElection.flipped;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.quorate.base.Json;
import org.quorate.lab.fixture.memory.WrongOpenings;
import org.quorate.protocol.ballot.Ballot;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.scheme.BallotScheme;
import org.quorate.protocol.scheme.TallyScheme;
import org.quorate.protocol.tally.Opening;
import org.quorate.tlog.Hash;
import org.quorate.tlog.Merkle;

/**
 * Writes records that any verifier must judge alike: valid ones, and ones with a single fault. Most
 * faults are under fresh hashes and heads, so only a proof, the roll, the order or an opening shows
 * them.
 *
 * <p>{@code main FOLDER} writes each to {@code FOLDER/NAME/}, and the verdicts, which come from how
 * each was made and not from an audit, to {@code FOLDER/expected.json}. The names of version 2's
 * records begin with {@code version-2-}.
 */
public final class SpoiledRecords {
  /** More than a bundle, so that there are full and partial tiles at two levels. */
  static final int VOTERS = 270;

  /**
   * The first members vote while three authorities are down, so they use escrow or standby slots.
   */
  private static final int IN_OUTAGE = 20;

  /** The member whose ballot is spoiled, and its position. */
  private static final int VICTIM = 260;

  private static final int AT = VICTIM + 1;
  private static final int CLOSE = VOTERS + 1;
  private static final int COLUMN_HEADER = 32;

  /** For a valid record, its result. For a spoiled one, the first faulty position if it has one. */
  record Verdict(
      boolean ok, Long entry, Integer ballots, List<Long> yes, List<Integer> excludedAuthorities) {}

  private interface FileChange {
    void apply(Path record) throws IOException;
  }

  private final Path out;
  private final TestElection test;
  private final TestElection other;
  private final List<byte[]> ballots;
  private final List<byte[]> whole;
  private final String prefix;
  private final Map<String, Verdict> verdicts;

  private SpoiledRecords(Path out, int version, Map<String, Verdict> verdicts) throws IOException {
    this.out = out;
    this.verdicts = verdicts;
    prefix = version == 3 ? "" : "version-" + version + "-";
    test = new TestElection(out.resolve(".secrets/" + prefix + "this"), VOTERS + 10, version);
    other = new TestElection(out.resolve(".secrets/" + prefix + "other"), VOTERS + 10, version);
    ballots = new ArrayList<>(test.ballots(0, IN_OUTAGE, 2, 5, 7));
    ballots.addAll(test.ballots(IN_OUTAGE, VOTERS));
    whole = test.wholeLog(ballots);
  }

  public static void main(String[] args) throws IOException {
    System.out.println(write(Path.of(args[0])).size() + " records in " + args[0]);
  }

  static Map<String, Verdict> write(Path out) throws IOException {
    Map<String, Verdict> verdicts = new LinkedHashMap<>();
    List<SpoiledRecords> versions =
        List.of(new SpoiledRecords(out, 3, verdicts), new SpoiledRecords(out, 2, verdicts));
    for (SpoiledRecords records : versions) {
      records.validOnes();
      records.spoiledBallots();
      records.spoiledOrder();
      records.spoiledRolls();
      records.spoiledFiles();
    }
    versions.getFirst().withEntriesOf(versions.getLast());
    versions.getLast().withEntriesOf(versions.getFirst());
    FederationRecords.write(out, verdicts);
    Json.MAPPER.writerWithDefaultPrettyPrinter().writeValue(out.resolve("expected.json"), verdicts);
    return verdicts;
  }

  /** Each entry is signed anew for this election, so only its version gives it away. */
  private void withEntriesOf(SpoiledRecords foreign) throws IOException {
    resigned(
        "ballot-of-another-version",
        BallotScheme.of(foreign.test.manifest).decode(foreign.ballots.get(VICTIM)));
    byte[] opening =
        test.sign(TallyScheme.of(foreign.test.manifest).opening(foreign.whole.getLast()));
    edited("opening-of-another-version", CLOSE + 7, log -> log.set(CLOSE + 7, opening));
  }

  private void validOnes() throws IOException {
    List<byte[]> closed = whole.subList(0, CLOSE + 1);
    List<Opening> right = test.openings(closed);
    Opening one = right.get(0);
    Opening two = right.get(1);
    Opening three = right.get(2);
    List<Opening> wrong =
        List.of(
            WrongOpenings.withWrongSum(one),
            WrongOpenings.withWrongProof(two),
            WrongOpenings.renamed(three, 3, three.closeSize(), flipped(three.closeRoot(), 0)));
    valid("valid", whole, VOTERS, true);
    valid("valid-open", whole.subList(0, CLOSE), VOTERS, false);
    valid("valid-one-full-bundle", whole.subList(0, 256), 255, false);
    valid("valid-no-ballots", test.wholeLog(List.of()), 0, true);
    valid("valid-three-openings", whole.subList(0, CLOSE + 4), VOTERS, false);
    valid(
        "valid-one-authority-four-times",
        after(closed, Collections.nCopies(4, right.get(0)), List.of()),
        VOTERS,
        false);
    valid(
        "valid-three-wrong-openings",
        after(closed, wrong, right.subList(3, 7)),
        VOTERS,
        true,
        1,
        2,
        3);
    valid(
        "valid-three-wrong-three-right",
        after(closed, wrong, right.subList(3, 6)),
        VOTERS,
        false,
        1,
        2,
        3);
    valid(
        "valid-wrong-opening-last",
        after(closed, right.subList(3, 7), wrong.subList(1, 2)),
        VOTERS,
        true,
        2);

    List<byte[]> scheduled = test.openLog(ballots);
    scheduled.add(test.election.scheduledClose());
    valid(
        "valid-scheduled-close",
        after(scheduled, test.openings(scheduled), List.of()),
        VOTERS,
        true);
  }

  private void spoiledBallots() throws IOException {
    byte[] entry = ballots.get(VICTIM);
    byte[] inOutage = test.ballots(VICTIM, VICTIM + 1, 2, 6).getFirst();
    for (var ballot : SpoiledBallots.of(test, entry, inOutage).entrySet()) {
      resigned("ballot-" + ballot.getKey(), ballot.getValue());
    }
    replaced("ballot-member-signature", flipped(entry, -32));
    replaced("ballot-of-another-election", other.ballots(VICTIM, VICTIM + 1).getFirst());
    replaced("ballot-cut-short", Arrays.copyOf(entry, entry.length - 1));
    replaced("ballot-extra-byte", Arrays.copyOf(entry, entry.length + 1));
    replaced("ballot-repeated", ballots.get(3));
    replaced("ballot-second-of-member", test.ballots(3, 4).getFirst());
    replaced("entry-unknown-version", flipped(entry, 0));
  }

  private void spoiledOrder() throws IOException {
    byte[] late = test.ballots(VOTERS, VOTERS + 1).getFirst();
    edited("no-manifest", 0, log -> log.remove(0));
    edited("manifest-of-another-election", 0, log -> log.set(0, other.manifest.encode()));
    edited("second-manifest", 5, log -> log.add(5, log.getFirst()));
    edited("entry-empty", 5, log -> log.add(5, new byte[0]));
    edited("ballot-after-close", CLOSE + 1, log -> log.add(CLOSE + 1, late));
    edited("second-close", CLOSE + 2, log -> log.add(CLOSE + 2, log.get(CLOSE)));
    edited("opening-before-close", CLOSE, log -> Collections.swap(log, CLOSE, CLOSE + 1));
    edited("close-forged-order", CLOSE, log -> log.set(CLOSE, flipped(log.get(CLOSE), -32)));
    edited("close-of-another-election", CLOSE, log -> log.set(CLOSE, other.close()));
    edited(
        "opening-signature",
        CLOSE + 6,
        log -> log.set(CLOSE + 6, flipped(log.get(CLOSE + 6), -32)));
  }

  /** Rolls that all authorities signed in a new manifest, so only their keys are wrong. */
  private void spoiledRolls() throws IOException {
    byte[] notAPoint = new byte[Hash.SIZE];
    Arrays.fill(notAPoint, (byte) 0xff);
    signedRoll("roll-repeated-key", test.election.folder().rollKey(2));
    signedRoll("roll-identity-key", new byte[Hash.SIZE]);
    signedRoll("roll-invalid-key", notAPoint);
  }

  private void spoiledFiles() throws IOException {
    damaged("file-roll", null, record -> flip(record.resolve("roll"), -1));
    damaged("file-roll-header", null, record -> flip(record.resolve("roll"), 20));
    if (test.manifest.definition().tables() > 0) {
      damaged("file-table", null, record -> flip(record.resolve("tables/7"), -1));
      damaged("file-table-missing", null, record -> Files.delete(record.resolve("tables/3")));
    }
    damaged("file-manifest", 0L, record -> flip(record.resolve("manifest"), -32));
    damaged("file-entry", 255L, record -> flip(record.resolve("tile/entries/000"), -1));
    damaged("file-bundle-missing", 0L, record -> Files.delete(record.resolve("tile/entries/000")));
    damaged("file-leaf-tile", 0L, record -> flip(record.resolve("tile/0/000"), 0));
    damaged("file-upper-tile", null, record -> flip(record.resolve("tile/1/000.p/1"), 0));
    damaged("file-checkpoint", null, record -> flip(record.resolve("checkpoint"), -20));
    damaged("file-checkpoint-missing", null, record -> Files.delete(record.resolve("checkpoint")));
    damaged("head-below-quorum", null, record -> test.write(record, test.manifest, whole, 1, 2));
    damaged(
        "file-policy",
        null,
        record -> {
          Path policy = record.resolve("policy");
          Files.writeString(policy, Files.readString(policy).replace("replicas 3", "replicas 1"));
        });
  }

  private void valid(
      String name, List<byte[]> log, int voters, boolean tallied, Integer... excluded)
      throws IOException {
    test.write(out.resolve(prefix + name), log);
    verdicts.put(
        prefix + name,
        new Verdict(
            true, null, voters, tallied ? TestElection.yes(voters) : null, List.of(excluded)));
  }

  private void spoiled(String name, Long entry) {
    verdicts.put(prefix + name, new Verdict(false, entry, null, null, null));
  }

  /** The member signs the spoiled ballot, so her signature does not give it away. */
  private void resigned(String name, Ballot ballot) throws IOException {
    replaced(name, ballot.sign(test.manifest, test.keys(VICTIM, VICTIM + 1).getFirst()));
  }

  /** Leaves the log open, so that no opening's head or sums give the ballot away. */
  private void replaced(String name, byte[] entry) throws IOException {
    List<byte[]> log = test.openLog(ballots);
    log.set(AT, entry);
    test.write(out.resolve(prefix + name), log);
    spoiled(name, (long) AT);
  }

  private void edited(String name, long position, Consumer<List<byte[]>> edit) throws IOException {
    List<byte[]> log = new ArrayList<>(whole);
    edit.accept(log);
    test.write(out.resolve(prefix + name), log);
    spoiled(name, position);
  }

  private void damaged(String name, Long position, FileChange change) throws IOException {
    change.apply(test.write(out.resolve(prefix + name), whole));
    spoiled(name, position);
  }

  private void signedRoll(String name, byte[] lastKey) throws IOException {
    byte[] roll = Files.readAllBytes(test.election.folder().file("roll"));
    System.arraycopy(lastKey, 0, roll, roll.length - Hash.SIZE, Hash.SIZE);
    List<Hash> keys = Hash.split(Arrays.copyOfRange(roll, COLUMN_HEADER, roll.length));
    Manifest.Draft draft =
        new Manifest.Draft(
            test.manifest.definition(),
            Merkle.root(keys.stream().map(key -> Merkle.leaf(key.bytes())).toList()).bytes(),
            test.manifest.draft().parts());
    Manifest signed =
        draft.seal(authorities().mapToObj(j -> draft.sign(j, test.secrets(j))).toList());
    test.write(out.resolve(prefix + name), signed, List.of(signed.encode()), 1, 2, 3);
    Files.write(out.resolve(prefix + name).resolve("roll"), roll);
    spoiled(name, null);
  }

  private static IntStream authorities() {
    return IntStream.rangeClosed(1, TestElection.AUTHORITIES);
  }

  private List<byte[]> after(List<byte[]> closed, List<Opening> first, List<Opening> then) {
    List<byte[]> log = new ArrayList<>(closed);
    first.forEach(opening -> log.add(test.sign(opening)));
    then.forEach(opening -> log.add(test.sign(opening)));
    return log;
  }
}
