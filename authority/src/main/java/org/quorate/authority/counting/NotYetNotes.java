package org.quorate.authority.counting;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.quorate.election.NotYetNote;
import org.quorate.net.Response;
import org.quorate.protocol.definition.Definition;

/**
 * A counter's {@link NotYetNote}s: two beside the keys, from the signing of the manifest, and one
 * of no log in the data folder, if it ran before the opening. Thread-safe.
 */
public final class NotYetNotes {
  private final NotYetNote inData;
  private final List<NotYetNote> ofLog;
  private final List<NotYetNote> ofAmendment;
  private volatile boolean hasBegun;

  NotYetNotes(Definition definition, Path data, @Nullable Path besideKeys) {
    inData = NotYetNote.ofLog(data, definition);
    ofLog =
        Stream.concat(Stream.of(data), Stream.ofNullable(besideKeys))
            .map(folder -> NotYetNote.ofLog(folder, definition))
            .toList();
    ofAmendment =
        Stream.ofNullable(besideKeys)
            .map(keys -> NotYetNote.ofAmendment(keys, definition))
            .toList();
  }

  /** Call it at a start before the opening, when no ballot can have been cast. */
  void votingIsYetToOpen() throws IOException {
    inData.write();
  }

  /** Call it for a head that covers an entry. */
  synchronized void logHasBegun() throws IOException {
    if (!hasBegun) {
      for (NotYetNote note : ofLog) {
        note.delete();
      }
      hasBegun = true;
    }
  }

  /** Call it before an amendment is confirmed as stored, since a board may then log it. */
  public synchronized void amendmentIsStored() throws IOException {
    logHasBegun();
    for (NotYetNote note : ofAmendment) {
      note.delete();
    }
  }

  public boolean showsNoAmendment() {
    return ofAmendment.stream().anyMatch(NotYetNote::stands);
  }

  public Response showNoLog() {
    if (hasBegun) {
      return Response.text(409, "the log has begun");
    }
    return ofLog.stream().anyMatch(NotYetNote::stands)
        ? Response.text(200, "the log has not begun")
        : Response.text(404, "this authority cannot tell whether the log has begun");
  }
}
