package org.quorate.replica.whole;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.quorate.audit.Mirror;
import org.quorate.boardclient.reading.PublicRecord;
import org.quorate.boardclient.reading.SavedRecord;
import org.quorate.election.Progress;
import org.quorate.net.Network;
import org.quorate.protocol.definition.Manifest;
import org.quorate.replica.restoring.ReplicaRestore;
import org.quorate.replica.restoring.TailCopy;
import org.quorate.replica.worker.HeadSurvey;

/** The operators' steps to restore the board, as their guide gives them. */
record SimRestore(SimElection election, SimLinks links, Path folder) {
  /** Returns the threads that close the old processes. The new ones are not started. */
  List<Thread> run(List<SimProcess> processes) throws Exception {
    Manifest manifest = election.manifest();
    Path copy = folder.resolve("record");
    try (Network reader = links.new Host(SimLinks.VOTERS, null);
        PublicRecord board = PublicRecord.replicas(manifest.definition(), reader);
        PublicRecord saved = SavedRecord.of(board)) {
      var _ =
          Mirror.open(saved, copy, Optional.of(manifest.idHex()), Progress.NONE)
              .withEverySource()
              .update();
      var _ = new TailCopy(manifest, List.of(), _ -> {}).update(saved, copy);
    }
    for (SimProcess one : processes) {
      try (PublicRecord from = PublicRecord.at(copy.toString());
          Network own = links.new Host(one.replica, one.publicPort().pin())) {
        Path notes = election.copyManifest(folder.resolve("election-" + one.replica));

        var _ =
            ReplicaRestore.run(
                new ReplicaRestore.Order(notes, one.replica, from, 0, _ -> {}),
                one.part(),
                dataOf(one),
                new HeadSurvey(manifest, own, List.of(), Duration.ofSeconds(10)),
                Progress.NONE,
                _ -> {});
      }
    }
    List<Thread> closing = processes.stream().map(SimProcess::wipe).toList();
    for (SimProcess one : processes) {
      Files.move(dataOf(one), one.folder);
    }
    return closing;
  }

  private Path dataOf(SimProcess one) {
    return folder.resolve("restored-" + one.replica + "-" + one.worker);
  }
}
