package org.quorate.authority.counting;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Assertions;
import org.quorate.authority.identity.Authority;
import org.quorate.base.DataFolder;
import org.quorate.lab.fixture.LocalElection;

/** One authority and its data folder, with no node running. */
abstract class OneFolder {
  final LocalElection election;
  final Authority self;
  final CounterFiles files;
  private final DataFolder data;

  OneFolder(Path dir, LocalElection.Builder builder) throws IOException {
    election = builder.create(dir.resolve("set-up"));
    self = Authority.of(election.folder(), election.authorityKeys(1));
    data = DataFolder.open(dir.resolve("data"));
    files = new CounterFiles(self, data, null, Assertions::fail);
  }

  @AfterEach
  void release() throws IOException {
    data.close();
  }
}
