package org.quorate.replica.restoring;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.quorate.base.FolderDisk;
import org.quorate.base.Futures;
import org.quorate.base.PendingFile;
import org.quorate.boardclient.addresses.Endpoints;
import org.quorate.boardclient.orders.RestoredRound;
import org.quorate.net.Heartbeats;
import org.quorate.net.Request;
import org.quorate.protocol.definition.Manifest;
import org.quorate.replica.sequencer.RestoredLog;
import org.quorate.replica.worker.HeadSurvey;
import org.slf4j.LoggerFactory;

/**
 * The round that a replica's sequencer was last restored to. It is in the election folder and at
 * every counter, and so outlives the data folder of a first try that was stopped and thrown away,
 * and its whole machine.
 */
final class RestoreNote {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  private final Path file;
  private final Manifest manifest;
  private final HeadSurvey survey;

  RestoreNote(Path election, Manifest manifest, int replica, HeadSurvey survey) {
    file = election.resolve("restored-" + replica);
    this.manifest = manifest;
    this.survey = survey;
  }

  /** Throws unless a log of this size is restored to a later round in this era. */
  void requireLater(long size, int era) throws IOException {
    if (!Files.notExists(file)) {
      requireLater(inFolder(), size, era, "");
    }
    for (var said : ask(Request.get(RestoredRound.PATH)).entrySet()) {
      if (survey.believes(said.getKey())) {
        requireLater(
            said.getValue(),
            size,
            era,
            "%s says this, so name it in --disbelieve if it is false: ".formatted(said.getKey()));
      }
    }
  }

  private static void requireLater(long noted, long size, int era, String source) {
    if (noted >= RestoredLog.round(size, era)) {
      throw new IllegalArgumentException(
          source
              + "this replica has been restored before, and may have voted in the rounds that this restore would use. Start it on the folder that was made then, or on an empty one if the others have a quorum. To restore the board again, every operator must add the same era, of at least: --era "
              + RestoredLog.eraBeyond(noted, size));
    }
  }

  private long inFolder() throws IOException {
    try {
      return RestoredRound.decode(manifest, FolderDisk.readWhatIsLeft(file));
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "%s, the note of an earlier restore, is damaged. Delete it, and have every operator give a higher --era than then."
              .formatted(file),
          e);
    }
  }

  /**
   * Call it before the restored folder can be used. A node's election folder may be read-only,
   * which must not keep a board down.
   */
  void write(long round) throws IOException {
    byte[] note = RestoredRound.encode(manifest, round);
    var _ = ask(Request.post(RestoredRound.PATH, note));

    try {
      PendingFile.replace(file, note);
    } catch (IOException e) {

      LoggerFactory.getLogger(RestoreNote.class)
          .warn("cannot write {}, so only the counters will remember this restore", file);
    }
  }

  /** The round that each counter then holds, by its node's name. Only a named one may be silent. */
  private Map<String, Long> ask(Request request) throws IOException {
    Map<String, CompletableFuture<Long>> replies = new TreeMap<>();
    for (int j = 1; j <= manifest.definition().authorities().size(); j++) {
      replies.put(
          "authority-" + j,
          survey
              .network()
              .send(Endpoints.counter(manifest.definition(), j), request, TIMEOUT)
              .thenApply(reply -> RestoredRound.decode(manifest, reply.body())));
    }
    Futures.awaitAll(List.copyOf(replies.values()), TIMEOUT);
    Map<String, Long> rounds = new TreeMap<>();
    replies.forEach(
        (node, reply) -> Futures.answer(reply).ifPresent(round -> rounds.put(node, round)));
    if (!replies.keySet().stream()
        .allMatch(node -> rounds.containsKey(node) || survey.goesWithout(node))) {
      survey.askCounters(
          () -> request.withHold(new Heartbeats()),
          (authority, reply) -> {
            try {
              rounds.put("authority-" + authority, RestoredRound.decode(manifest, reply.body()));
              return true;
            } catch (IllegalArgumentException noNote) {
              return false;
            }
          });
    }
    return rounds;
  }
}
