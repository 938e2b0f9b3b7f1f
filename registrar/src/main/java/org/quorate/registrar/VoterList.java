package org.quorate.registrar;

import java.io.IOException;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.quorate.base.SecretDraft;
import org.quorate.boardclient.reading.CredentialStates;
import org.quorate.election.ElectionFolder;
import org.quorate.memberlist.Csv;
import org.quorate.registrar.store.Register;

/**
 * The private list of who has voted. It is in the register's order, and gives no place in the roll
 * or the log, so it ties no name to a ballot.
 */
public final class VoterList {
  /**
   * How long the list is.
   *
   * @param unknown the ballots whose codes this register does not know
   */
  public record Count(int listed, int unknown) {
    /** Throws unless every ballot has its member. */
    public void requireWhole() {
      if (unknown > 0) {
        throw new IllegalStateException(
            "%d ballots were cast with new codes that this copy of the register does not know, so their members are not listed. Use the newest copy, or start the authorities, which have its changes."
                .formatted(unknown));
      }
    }
  }

  private VoterList() {}

  /** Writes a new private file, which a spreadsheet can open. */
  public static Count save(RegisterSession desk, Path out) throws IOException {
    ElectionFolder.requireOutside(desk.election(), out);
    try (SecretDraft file = SecretDraft.open(out)) {
      Count count = desk.using(register -> write(register, desk.catchUp(register).states(), file));
      file.commitNew();
      return count;
    }
  }

  private static Count write(Register register, CredentialStates states, SecretDraft file)
      throws IOException {
    Csv csv = new Csv(file.stream(), Csv.Reader.SPREADSHEET, "member_id", "name", "email");
    BitSet left = (BitSet) states.voted().clone();
    // The register may have her at another code, if it or the board missed a change.
    Map<String, Integer> otherCodes = new HashMap<>(register.olderCodes());
    register.journal().pending().forEach((id, change) -> otherCodes.put(id, change.activate()));
    register.forEachMember(
        member -> {
          for (int index : List.of(member.index(), otherCodes.getOrDefault(member.id(), -1))) {
            if (index >= 0 && left.get(index)) {
              left.clear(index);
              csv.row(member.id(), member.name(), member.email());
            }
          }
        });
    csv.flush();
    return new Count(states.voted().cardinality() - left.cardinality(), left.cardinality());
  }
}
