package org.quorate.mail;

import java.io.IOException;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.Map;
import java.util.Optional;
import org.quorate.registrar.CorrectedAddresses;
import org.quorate.registrar.issue.AddressCheck;

/**
 * Who has been sent her present code, and by which route. Every page, guard and reminder asks this.
 * It stores nothing: the log of mails owns what was mailed, the log of letters what was printed,
 * and the register the new codes.
 *
 * <p>Each current member has exactly one route. A mail or a letter counts only if it went to the
 * address that she has now, and a mail only if the server said that it took it.
 */
public final class CodeDeliveries {
  /** Each is the key of its words. The first that fits is hers. */
  public enum Route {
    BY_MAIL,
    BY_LETTER,
    /** From the help desk or the registrar, or she has voted, or no log can tell. */
    BY_OTHER_MEANS,
    /** Her code is in the file that {@code roll issue} wrote, and nowhere else. */
    NOT_SENT,
    /** She has a new code that may not have left the register. */
    NEW_CODE_NOT_SENT
  }

  private final CorrectedAddresses register;
  private final BitSet voted;
  private final Map<Route, BitSet> byRoute = new EnumMap<>(Route.class);

  /**
   * Reads the register as it is now.
   *
   * @param members how many codes {@code roll issue} made
   * @param logsHaveAll whether one of those that the logs lack has not gone out
   */
  public CodeDeliveries(
      int members,
      SentCodes mails,
      SentCodes letters,
      boolean logsHaveAll,
      CorrectedAddresses register,
      VotingState voting)
      throws IOException {
    this.register = register;
    voted = voting.voted();
    CorrectedAddresses.Changes changes = register.changes();
    BitSet left = new BitSet();
    left.set(0, members);
    left.or(changes.activated());
    left.andNot(changes.revoked());
    left.andNot(voting.revoked());
    BitSet mailed = mails.indexes();
    BitSet printed = letters.indexes();
    changes
        .corrected()
        .forEach(
            (index, member) -> {
              mailed.set(
                  index, mails.has(new SentCodes.Code(index, AddressCheck.hashOf(member.email()))));
              // The register of release 0.3.0 has no postal addresses.
              if (AddressCheck.hasPostalColumns(member.details())) {
                printed.set(
                    index,
                    letters.has(new SentCodes.Code(index, AddressCheck.hashOf(member.details()))));
              }
            });
    BitSet otherwise = (BitSet) changes.activated().clone();
    otherwise.andNot(changes.unsent());
    otherwise.or(voting.voted());
    if (!logsHaveAll) {
      otherwise.set(0, members);
    }
    assign(Route.BY_MAIL, mailed, left);
    assign(Route.BY_LETTER, printed, left);
    assign(Route.BY_OTHER_MEANS, otherwise, left);
    assign(Route.NOT_SENT, left.get(0, members), left);
    byRoute.put(Route.NEW_CODE_NOT_SENT, left);
  }

  private void assign(Route route, BitSet fitting, BitSet left) {
    fitting.and(left);
    left.andNot(fitting);
    byRoute.put(route, fitting);
  }

  /** The roll indexes of these members' codes. */
  public BitSet codes(Route... routes) {
    BitSet codes = new BitSet();
    for (Route route : routes) {
      codes.or(byRoute.getOrDefault(route, new BitSet()));
    }
    return codes;
  }

  public int count(Route route) {
    return codes(route).cardinality();
  }

  /** Names the members who have not been sent the code that {@code roll issue} made, if any. */
  public Optional<String> describeNotSent() throws IOException {
    SomeIds ids = new SomeIds();
    register.forEachHolder(codes(Route.NOT_SENT), member -> ids.add(member.id()));
    return ids.line("Members who have not been sent their code");
  }

  /** Has these reminders leave out whoever has no code to vote with. */
  public void applyTo(MailMerge reminders) throws IOException {
    register.forEachHolder(
        codes(Route.NOT_SENT, Route.NEW_CODE_NOT_SENT),
        member -> reminders.leaveOut(member.id(), member.email()));
  }

  /** Names those who may need a letter with a code that {@code roll issue} did not make, if any. */
  public Optional<String> describeLackingLetters() throws IOException {
    BitSet codes = codes(Route.BY_OTHER_MEANS, Route.NEW_CODE_NOT_SENT);
    codes.and(register.changes().activated());
    codes.andNot(voted);
    SomeIds ids = new SomeIds();
    register.forEachHolder(
        codes,
        member -> {
          if (!SingleMails.canReach(member.email())) {
            ids.add(member.id());
          }
        });
    return ids.line("No letter, for members with no e-mail address whose code is not in this file")
        .map(
            line ->
                line
                    + " If one of them lacks her code, make another with `quorate roll replace --out FILE`, and its letter with `quorate mail letters FILE`.");
  }
}
