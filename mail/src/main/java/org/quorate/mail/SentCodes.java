package org.quorate.mail;

import java.io.IOException;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.quorate.protocol.definition.Manifest;

/** What one {@link SentLog} says of one election: where its codes went, and its reminders. */
public final class SentCodes {
  /** A mailing of every member's code has begun, so the log knows of everyone. */
  static final String EVERYONE = "EVERYONE";

  /** Every member has had her turn in this round of reminders. */
  static final String ROUND = "ROUND ";

  private static final int LAST_ROUND = 999_998;
  private static final String CODE = "CODE ";
  static final Pattern FACT =
      Pattern.compile(CODE + "\\d{1,9} [0-9a-f]{8}|" + ROUND + "-?\\d{1,10}|" + EVERYONE);

  /**
   * A code that has gone out.
   *
   * @param index its place in the roll
   * @param address a hash of the address that it went to
   */
  public record Code(int index, int address) {
    String fact() {
      return CODE + index + " " + HexFormat.of().toHexDigits(address);
    }
  }

  private final BitSet sent = new BitSet();
  private final int[] firstAddresses;
  private final Set<Code> laterAddresses = new HashSet<>();
  private boolean knowsEveryone;
  private int rounds;

  private SentCodes(int codes) {
    firstAddresses = new int[codes];
  }

  /** There need be no such file. */
  public static SentCodes in(Path log, Manifest manifest) throws IOException {
    SentCodes codes =
        new SentCodes(manifest.definition().members() + manifest.definition().spares());
    String id = manifest.idHex();
    SentLog.readFacts(
        log,
        (election, fact) -> {
          if (election.equals(id)) {
            codes.take(fact);
          }
        });
    return codes;
  }

  /** The log of letters that goes with a log of mails. A mailing holds its own for days. */
  public static Path lettersBeside(Path sentLog) {
    return sentLog.resolveSibling("letters.sent");
  }

  /** Notes letters that the registrar now has in her hands. */
  public static void noteLetters(Path log, Manifest manifest, List<Code> letters)
      throws IOException {
    try (SentLog open = SentLog.open(log)) {
      open.noteElection(manifest.idHex());
      for (Code letter : letters) {
        open.noteFact(letter.fact());
      }
    }
  }

  private void take(String fact) {
    if (fact.equals(EVERYONE)) {
      knowsEveryone = true;
    } else if (fact.startsWith(ROUND)) {
      rounds = Math.clamp(Long.parseLong(fact.substring(ROUND.length())), rounds, LAST_ROUND);
    } else {
      int space = fact.lastIndexOf(' ');
      int index = Integer.parseInt(fact, CODE.length(), space, 10);
      int address = HexFormat.fromHexDigits(fact, space + 1, fact.length());
      if (sent.get(index)) {
        laterAddresses.add(new Code(index, address));
      } else if (index < firstAddresses.length) {
        sent.set(index);
        firstAddresses[index] = address;
      }
    }
  }

  /** The roll indexes of the codes that went to any address. */
  public BitSet indexes() {
    return (BitSet) sent.clone();
  }

  boolean has(Code code) {
    return sent.get(code.index)
        && (firstAddresses[code.index] == code.address || laterAddresses.contains(code));
  }

  /** If not, codes may have gone out by another program, or by a release that did not note them. */
  public boolean knowsEveryone() {
    return knowsEveryone;
  }

  /** The first round of reminders that has not been gone through. */
  public int nextRound() {
    return rounds + 1;
  }
}
