package org.quorate.boardclient.reading;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.quorate.boardclient.addresses.AddressBook;
import org.quorate.boardclient.addresses.Directory;
import org.quorate.boardclient.addresses.Endpoints;
import org.quorate.net.Endpoint;
import org.quorate.net.Network;
import org.quorate.protocol.definition.Definition;

/** Every worker in the network's latest address book, each as one lasting source. Thread-safe. */
final class WorkerSources implements Supplier<List<RecordSource>> {
  private final int replicas;
  private final Network network;
  private final Supplier<AddressBook> books;
  private final Map<Endpoint, RecordSource> known = new HashMap<>();
  private @Nullable AddressBook listed;
  private List<RecordSource> sources = List.of();

  WorkerSources(Definition definition, Network network) {
    this.replicas = definition.replicas().size();
    this.network = network;
    this.books = Directory.books(network, definition);
  }

  @Override
  public synchronized List<RecordSource> get() {
    AddressBook book = books.get();
    if (!book.equals(listed)) {
      List<RecordSource> all = new ArrayList<>();
      for (int replica = 1; replica <= replicas; replica++) {
        for (int index = 0; index < book.publicPorts(replica).size(); index++) {
          all.add(source(book, replica, index));
        }
      }
      sources = List.copyOf(all);
      listed = book;
    }
    return sources;
  }

  private RecordSource source(AddressBook book, int replica, int index) {
    int keepers = book.keepers(replica);
    return known.computeIfAbsent(
        book.publicPort(replica, index),
        worker ->
            new NodeSource(
                "replica " + replica,
                worker,
                network,
                bundle -> Endpoints.bundleOwner(replica, keepers, bundle) == index));
  }
}
