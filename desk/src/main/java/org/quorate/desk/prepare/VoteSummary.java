package org.quorate.desk.prepare;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import org.quorate.desk.control.SeenDeadline;
import org.quorate.election.ElectionFolder;
import org.quorate.election.Zones;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.Manifest;

/**
 * What a vote's folder says of it. Reading it asks no node, and opens no register.
 *
 * @param closes the deadline, with any extension that the desk has seen, as a local time
 * @param members as at the set-up, or 0 if they have not been counted
 * @param trouble empty unless it is damaged
 */
public record VoteSummary(
    String name, String title, Stage stage, String closes, int members, String trouble) {
  /** Those that need the organiser soonest come first. Each is the key of its words. */
  public enum Stage {
    DAMAGED,
    AWAITS_RESULT,
    CODES_UNSENT,
    BEING_ASKED,
    UNDER_WAY,
    OPENS_LATER,
    IN_PREPARATION,
    HAS_RESULT,
    IS_PUT_AWAY
  }

  public static VoteSummary of(DeskFolder desk, String name, Instant now) {
    Path dir = desk.folderOf(name);
    Path site = desk.siteOf(name);
    try {
      if (!Files.exists(site.resolve("manifest"))) {
        ElectionDraft draft = ElectionDraft.read(dir.resolve(OfficeFolder.ELECTION_FILE));
        Stage stage = isBeingAsked(desk, name) ? Stage.BEING_ASKED : Stage.IN_PREPARATION;
        int members = draft.top.path("members").asInt(0);
        return new VoteSummary(name, draft.title(), stage, draft.get("closes"), members, "");
      }
      Manifest manifest = ElectionFolder.readManifest(site);
      Definition signed = manifest.definition();
      Instant closes = new SeenDeadline(dir.resolve(OfficeFolder.SECRET), manifest).get();
      return new VoteSummary(
          name,
          signed.title(),
          desk.isPutAway(name) ? Stage.IS_PUT_AWAY : stageOf(signed, closes, dir, site, now),
          DateTimeFormatter.ofPattern("uuuu-MM-dd HH:mm").format(Zones.at(closes, signed.zone())),
          signed.members(),
          "");
    } catch (IOException | RuntimeException e) {
      return new VoteSummary(name, "", Stage.DAMAGED, "", 0, "").damagedBy(e.toString());
    }
  }

  public static boolean isBeingAsked(DeskFolder desk, String name) {
    return Files.exists(desk.folderOf(name).resolve(OfficeFolder.ASKING));
  }

  private static Stage stageOf(
      Definition signed, Instant closes, Path dir, Path site, Instant now) {
    if (Files.exists(site.resolve("result"))) {
      return Stage.HAS_RESULT;
    }
    if (now.isAfter(closes)) {
      return Stage.AWAITS_RESULT;
    }
    if (!OfficeFolder.hasSentAny(dir)) {
      return Stage.CODES_UNSENT;
    }
    return now.isBefore(signed.opens()) ? Stage.OPENS_LATER : Stage.UNDER_WAY;
  }

  public VoteSummary damagedBy(String cause) {
    return new VoteSummary(name, title, Stage.DAMAGED, closes, members, cause);
  }

  public boolean hasSite() {
    return stage != Stage.DAMAGED && stage != Stage.BEING_ASKED && stage != Stage.IN_PREPARATION;
  }

  public boolean hasRegister() {
    return hasSite() && stage != Stage.IS_PUT_AWAY;
  }
}
