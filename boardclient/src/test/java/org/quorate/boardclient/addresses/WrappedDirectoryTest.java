package org.quorate.boardclient.addresses;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.lab.fixture.LocalElection;
import org.quorate.net.ForwardingNetwork;
import org.quorate.net.HttpNetwork;
import org.quorate.net.Network;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.entries.Notice;

class WrappedDirectoryTest {
  @Test
  void noticesShowThroughNetworksWrappedAroundIt(@TempDir Path dir) throws IOException {
    LocalElection election = LocalElection.offline(3, 4).members(3).create(dir.resolve("made"));
    Manifest manifest = election.folder().manifest();
    String added = "127.0.0.1:13000";
    var add = new Notice.AddServer(added);
    Notice notice = Notice.sign(manifest, 2, List.of(add), election.authorityKeys(2).secrets());
    try (Directory directory = Directory.of(HttpNetwork.client(1), manifest)) {
      Network wrapped = new ForwardingNetwork(new ForwardingNetwork(directory) {}) {};
      var books = Directory.books(wrapped, manifest.definition());
      directory.adopt(known -> known.with(notice));
      assertEquals(added, books.get().servers(2).getLast().address());
    }
  }
}
