package org.quorate.election;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.IntUnaryOperator;
import org.quorate.base.PendingFile;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.roll.MemberKey;
import org.quorate.protocol.roll.Roll;
import org.quorate.tlog.Sha256;

/**
 * One of two registrars' part in a roll that is the sum of their halves. Each commits to her half,
 * and notes the other's commitment beside her secret, before she shows it. Otherwise the second
 * could choose a half that cancels the first.
 */
public final class RollHalves {
  /** Where in the election's folder the two exchange their files. */
  public static final String FOLDER = "registrars/";

  private static final String COMMITMENT = "registrar-commitment";
  private static final byte[] HEADER = "quorate-roll-half/1\n".getBytes(US_ASCII);
  private static final int KEY = ColumnFile.ENTRY_BYTES;

  private final Path dir;
  private final Definition definition;
  private final CredentialSeed seed;
  private final int self;
  private final int other;
  private final Path noted;

  /** {@code self} is 1 or 2. */
  public RollHalves(Path dir, Definition definition, CredentialSeed seed, Path secret, int self) {
    this.dir = dir;
    this.definition = definition;
    this.seed = seed;
    this.self = self;
    this.other = 3 - self;
    this.noted = noteBeside(secret);
  }

  public static String commitmentName(int registrar) {
    return FOLDER + "commitment-" + registrar;
  }

  public static String halfName(int registrar) {
    return FOLDER + "half-" + registrar;
  }

  public static long halfBytes(Definition definition) {
    return HEADER.length + (long) definition.rollSize() * KEY;
  }

  /** The private file that holds the other registrar's commitment. */
  public static Path noteBeside(Path secret) {
    return Path.of(secret + ".other");
  }

  /** Which registrar this seed is in a finished roll. */
  public static int numberOf(CredentialSeed seed, ElectionFolder election) {
    for (int k = 1; k <= 2; k++) {
      int index = election.definition().registrarIndex(k);
      byte[] own = Roll.keys(election.definition(), List.of(seed.credential(index)));
      if (Arrays.equals(own, election.rollKey(index))) {
        return k;
      }
    }
    throw new IllegalArgumentException(
        "the roll was not made with this secret. Send out no codes.");
  }

  /**
   * Goes as far as the other registrar's files allow, and publishes the roll if it can.
   *
   * @param members a digest of the members' ids, in no order
   * @return what to do next, if there is no roll yet
   */
  public Optional<String> publish(SetUp setUp, byte[] members) throws IOException {
    byte[] own = ownHalf();
    byte[] commitment =
        new HexFields(COMMITMENT)
            .put("definition", definition.hash())
            .put("members", members)
            .put("half", Sha256.of(own))
            .encode();
    if (Files.exists(commitment(self))
        && !Arrays.equals(hashIn(commitment(self), members), Sha256.of(own))) {
      throw new IllegalArgumentException(
          commitment(self) + " was made with another secret. Check --registrar and --secret.");
    }
    PendingFile.replace(commitment(self), commitment);
    if (!Files.exists(commitment(other))) {
      return Optional.of(exchange(commitment(self), commitment(other)));
    }
    byte[] theirs = hashIn(commitment(other), members);
    if (!Files.exists(noted)) {
      PendingFile.replaceSecret(noted, Files.readAllBytes(commitment(other)));
    }
    if (!Arrays.equals(theirs, hashIn(noted, members))) {
      throw new IllegalArgumentException(
          "the other registrar's commitment has changed since she could see your half. Start again"
              + " from `quorate election define`, with new secrets.");
    }
    try (PendingFile file = PendingFile.open(half(self))) {
      file.write(0, HEADER);
      file.write(HEADER.length, own);
      file.commit();
    }
    if (!Files.exists(half(other))) {
      return Optional.of(exchange(half(self), half(other)) + " She needs your commitment too.");
    }
    byte[] shown = readHalf(own.length, theirs);
    setUp.publishRoll((from, to) -> Roll.sum(slice(own, from, to), slice(shown, from, to), false));
    return Optional.empty();
  }

  private static String exchange(Path own, Path theirs) {
    return "Send %s to the other registrar, put hers at %s, and run this again."
        .formatted(own, theirs);
  }

  /** Checks that the roll, less this registrar's half, is the half that the other committed to. */
  public void checkRoll(ElectionFolder election, byte[] members) throws IOException {
    byte[] rest = ownHalf();
    ColumnFile roll = ElectionFolder.mapColumn(election.dir(), definition, 0);
    fill(rest, (from, to) -> Roll.sum(roll.entries(from, to), slice(rest, from, to), true));
    if (!Arrays.equals(Sha256.of(rest), hashIn(noted, members))) {
      throw new IllegalArgumentException(
          "the roll is not the sum of the two registrars' halves. Send out no codes.");
    }
  }

  /** The roll index of each member, in the order of their ids. Only the registrars can tell it. */
  public int[] rollOrder(ElectionFolder election) {
    return rollOrder(election, _ -> 0);
  }

  /** The same where the members are in several bands. Each gets an index of her own band. */
  public int[] rollOrder(ElectionFolder election, IntUnaryOperator bandOfMember) {
    MemberKey own =
        MemberKey.derive(definition, List.of(seed.credential(definition.registrarIndex(self))))
            .getFirst();
    byte[] shared = Roll.sharedSecret(own, election.rollKey(definition.registrarIndex(other)));
    return CredentialSeed.rollOrder(shared, definition.sections(), bandOfMember);
  }

  /** The other registrar's own key must be hers alone, so this half has the identity there. */
  private byte[] ownHalf() throws IOException {
    byte[] half = new byte[Math.multiplyExact(definition.rollSize(), KEY)];
    fill(half, (from, to) -> Roll.keys(definition, seed.credentials(from, to)));
    int at = definition.registrarIndex(other) * KEY;
    Arrays.fill(half, at, at + KEY, (byte) 0);
    return half;
  }

  private static void fill(byte[] column, ColumnFile.Source source) throws IOException {
    Parallel.forEachChunk(
        column.length / KEY,
        ColumnFile.WORK_CHUNK,
        (from, to) ->
            System.arraycopy(source.entries(from, to), 0, column, from * KEY, (to - from) * KEY));
  }

  private static byte[] slice(byte[] column, int from, int to) {
    return Arrays.copyOfRange(column, from * KEY, to * KEY);
  }

  private byte[] readHalf(int length, byte[] hash) throws IOException {
    if (Files.size(half(other)) == (long) HEADER.length + length) {
      byte[] keys =
          Arrays.copyOfRange(
              Files.readAllBytes(half(other)), HEADER.length, HEADER.length + length);
      if (Arrays.equals(Sha256.of(keys), hash)) {
        return keys;
      }
    }
    throw new IllegalArgumentException(
        half(other) + " is not the half that the other registrar committed to. Get it again.");
  }

  /**
   * Refuses other members than those of the commitment that is noted beside this secret, if any.
   */
  public static void requireNotedFor(Path secret, Definition definition, byte[] members)
      throws IOException {
    if (Files.exists(noteBeside(secret))) {
      var _ = hashIn(noteBeside(secret), members, definition);
    }
  }

  private byte[] hashIn(Path file, byte[] members) throws IOException {
    return hashIn(file, members, definition);
  }

  private static byte[] hashIn(Path file, byte[] members, Definition definition)
      throws IOException {
    return HexFields.read(
        file,
        fields -> {
          if (!Arrays.equals(fields.expect(COMMITMENT).get("definition"), definition.hash())) {
            throw new IllegalArgumentException("it was made for another election's definition");
          }
          if (!Arrays.equals(fields.get("members"), members)) {
            throw new IllegalArgumentException(
                "it was made for a list with other members' ids, sections or weights");
          }
          return fields.get("half");
        });
  }

  private Path commitment(int registrar) {
    return dir.resolve(commitmentName(registrar));
  }

  private Path half(int registrar) {
    return dir.resolve(halfName(registrar));
  }
}
