package org.quorate.setup.electionfile;

import java.util.ArrayList;
import java.util.List;
import org.quorate.protocol.definition.Sections.Band;

/** How many spare codes a roll, or each of its bands, gets. */
final class SpareCodes {
  private static final String SETTING = "spare_codes";

  /** By default the spares are 2% of the members, and at least ten. */
  private static final int MEMBERS_PER_SPARE = 50;

  private static final int DEFAULT_LEAST = 10;

  /** A larger roll may have a spare for each member. */
  private static final int MOST_OF_SMALL_ROLL = 1000;

  private SpareCodes() {}

  /** For an election with no sections. */
  static int ofRoll(TomlTable top, int members) {
    return top.has(SETTING) ? given(top, members) : usual(members);
  }

  /**
   * The default. A spare can become a further voter, so a band has no more of them than members.
   */
  static int ofBand(int members) {
    return Math.min(members, usual(members));
  }

  /**
   * These bands with the table's number of spares, if it gives one. Each gets one if there are
   * enough, and the rest go in proportion to the members.
   */
  static List<Band> sharedOut(TomlTable table, List<Band> bands) {
    if (!table.has(SETTING)) {
      return bands;
    }
    int members = bands.stream().mapToInt(Band::members).sum();
    int spares = given(table, members);
    int each = spares >= bands.size() ? 1 : 0;
    int left = spares - each * bands.size();
    List<Band> shared = new ArrayList<>();
    for (Band band : bands) {
      int share = (int) ((long) left * band.members() / members);
      left -= share;
      members -= band.members();
      shared.add(
          new Band(band.section(), band.weight(), band.members(), each + share, band.isPublic()));
    }
    return shared;
  }

  private static int usual(int members) {
    return Math.max(DEFAULT_LEAST, Math.ceilDiv(members, MEMBERS_PER_SPARE));
  }

  private static int given(TomlTable table, int members) {
    int spares = table.number(SETTING);
    int most = Math.max(MOST_OF_SMALL_ROLL, members);
    if (spares < 0 || spares > most) {
      throw table.wrong(SETTING, "must be from 0 to " + most + ".");
    }
    return spares;
  }
}
