package org.quorate.setup.electionfile;

import java.io.IOException;
import java.nio.file.Path;
import org.quorate.election.AuthorityKeyring;
import org.quorate.election.ReplicaKeyring;

/** The cards that the tests' election files name: a1, a2 and r1. */
final class SampleCards {
  private SampleCards() {}

  static void writeTo(Path dir) throws IOException {
    AuthorityKeyring.generate().card().write(dir.resolve("a1"));
    AuthorityKeyring.generate().card().write(dir.resolve("a2"));
    ReplicaKeyring.generate().card().write(dir.resolve("r1"));
  }
}
