package org.quorate.desk.control;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Optional;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.base.Require;
import org.quorate.election.SafeText;
import org.quorate.election.SmallFile;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.roll.OfficeNote;
import org.quorate.registrar.OfficeSigner;

/** The office's notice to members. It is a signed file of the voting site, which pages show. */
record Announcement(Instant time, String text) {
  static final String FILE = "announcement";
  static final int MAX_CHARS = 500;

  Announcement {
    time = time.truncatedTo(ChronoUnit.MILLIS);
    text = text.lines().map(SafeText::blanked).collect(joining("\n")).strip();
    Require.that(!text.isEmpty(), "the notice has no text.");
    Require.that(text.length() <= MAX_CHARS, "a notice has at most " + MAX_CHARS + " characters.");
  }

  byte[] signedBy(OfficeSigner office) {
    byte[] body = new ByteWriter().u64(time.toEpochMilli()).text(text).bytes();
    return office.sign(OfficeNote.Use.ANNOUNCEMENT, body);
  }

  static Announcement verify(Manifest manifest, byte[] file) {
    return ByteReader.whole(
        OfficeNote.verify(manifest, null, OfficeNote.Use.ANNOUNCEMENT, file).body(),
        in -> new Announcement(Instant.ofEpochMilli(in.u64()), in.text()));
  }

  /** The one that members are shown, if any. */
  static Optional<Announcement> at(Path site, Manifest manifest) {
    try {
      return Optional.of(
          verify(manifest, SmallFile.read(site.resolve(FILE), OfficeNote.MAX_BYTES)));
    } catch (IOException | IllegalArgumentException none) {
      return Optional.empty();
    }
  }
}
