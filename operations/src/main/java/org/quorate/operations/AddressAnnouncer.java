package org.quorate.operations;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.quorate.base.Futures;
import org.quorate.boardclient.addresses.AddressBook;
import org.quorate.boardclient.addresses.Directory;
import org.quorate.boardclient.addresses.Endpoints;
import org.quorate.election.AuthorityKeyring;
import org.quorate.election.BrowserAddress;
import org.quorate.election.ElectionFolder;
import org.quorate.election.Keyring;
import org.quorate.election.ReplicaKeyring;
import org.quorate.net.Endpoint;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.entries.Notice;

/** Signs an organisation's next notice, keeps it in the election folder and tells every node. */
public final class AddressAnnouncer {
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  private final Path file;
  private final Manifest manifest;
  private final Definition definition;
  private final Network network;

  public AddressAnnouncer(Path election, Network network) throws IOException {
    this.file = election.resolve(Directory.FILE);
    this.manifest = ElectionFolder.readManifest(election);
    this.definition = manifest.definition();
    this.network = network;
  }

  /**
   * Safe to repeat. Returns what to tell the operator.
   *
   * @param announce is told before anything changes, and may throw to prevent that
   */
  public String publish(Keyring keys, Notice.Change change, Consumer<String> announce)
      throws IOException {
    Notice.Author author =
        switch (keys) {
          case AuthorityKeyring own ->
              Notice.Author.ofAuthority(manifest, own.numberIn(definition), own.secrets());
          case ReplicaKeyring own ->
              Notice.Author.ofReplica(manifest, own.numberIn(definition), own.signing());
          default ->
              throw new IllegalArgumentException("only an authority or a replica has addresses.");
        };
    Notice.Party party = author.party();
    Directory directory =
        Directory.of(
            network, manifest, Directory.read(manifest, new AddressBook(definition, author), file));
    directory.askEach(publicPorts(directory.book()).toList());
    List<Notice.Change> changes = new ArrayList<>(directory.book().changes(party));
    if (!isInForce(change, changes)) {
      changes.add(change);
    }
    Notice notice = author.signer().apply(changes);
    AddressBook book = directory.book().with(notice);
    requireUsable(book, change);

    try (FolderCopy copy = new FolderCopy(file, book.encode())) {
      announce.accept("Sending the notice. It may take effect even if you stop now.");
      List<Endpoint> nodes = publicPorts(directory.book()).toList();
      List<Integer> statuses = post(directory, nodes, notice);
      long took = statuses.stream().filter(status -> status == 200).count();
      String reach = "%d of %d processes took the notice".formatted(took, nodes.size());
      if (organisations(nodes, statuses, 409) > organisations(nodes, statuses, 200)) {
        throw new IOException(
            "the nodes hold a notice of yours that this one does not follow. %s. Run this again."
                .formatted(reach));
      }
      directory.adopt(known -> known.with(notice));
      reach += took > 0 ? ", and the others get it from them." : ".";
      String next = nextStep(book, party, change);
      Optional<String> notKept = copy.keep();
      if (notKept.isPresent()) {
        throw new IOException(reach + " " + notKept.get() + (took > 0 ? "\n" + next : ""));
      }
      return "%s%s It is also in %s.%n%s"
          .formatted(
              reach, took > 0 ? "" : " Nodes that start on this folder pass it on.", file, next);
    }
  }

  /** A liar can list any number of processes, but has one key. */
  private static long organisations(List<Endpoint> nodes, List<Integer> statuses, int status) {
    return IntStream.range(0, nodes.size())
        .filter(i -> statuses.get(i) == status)
        .mapToObj(i -> nodes.get(i).pin())
        .distinct()
        .count();
  }

  /** Whether it is among them, and no later one names an address of its. */
  private static boolean isInForce(Notice.Change change, List<Notice.Change> changes) {
    int at = changes.lastIndexOf(change);
    return at >= 0
        && changes.subList(at + 1, changes.size()).stream()
            .allMatch(later -> Collections.disjoint(later.addresses(), change.addresses()));
  }

  private void requireUsable(AddressBook book, Notice.Change change) {
    String address =
        switch (change) {
          case Notice.AddServer add -> add.address();
          case Notice.AddWorker add -> add.address();
          case Notice.Move move -> move.to();
          case Notice.RemoveServer _ -> null;
        };
    if (address == null) {
      return;
    }
    long users =
        publicPorts(book).filter(node -> book.place(node).address().equals(address)).count();
    if (users > 1) {
      throw new IllegalArgumentException("another organisation has the address " + address + ".");
    }
    if (users == 1) {
      BrowserAddress.fault(address)
          .ifPresent(
              fault -> {
                throw new IllegalArgumentException(
                    "no browser could use " + address + ": " + fault);
              });
    }
  }

  private Stream<Endpoint> publicPorts(AddressBook book) {
    Stream<Endpoint> authorities =
        IntStream.rangeClosed(1, definition.authorities().size())
            .boxed()
            .flatMap(
                j ->
                    Stream.concat(
                        book.servers(j).stream(), Stream.of(Endpoints.counter(definition, j))));
    Stream<Endpoint> replicas =
        IntStream.rangeClosed(1, definition.replicas().size())
            .boxed()
            .flatMap(r -> book.publicPorts(r).stream());
    return Stream.concat(authorities, replicas).distinct();
  }

  private List<Integer> post(Directory directory, List<Endpoint> nodes, Notice notice)
      throws IOException {
    Request request = Request.post(Directory.PATH, notice.encode());
    var answers = nodes.stream().map(node -> directory.send(node, request, TIMEOUT)).toList();
    Futures.awaitAll(answers, TIMEOUT);
    return answers.stream()
        .map(one -> Futures.answer(one).map(Response::status).orElse(0))
        .toList();
  }

  private static String nextStep(AddressBook book, Notice.Party party, Notice.Change change) {
    return switch (change) {
      case Notice.AddServer add ->
          "Now start it: quorate authority run ... --server "
              + book.numberedServers(party.number()).entrySet().stream()
                  .filter(server -> server.getValue().equals(add.address()))
                  .findAny()
                  .orElseThrow()
                  .getKey();
      case Notice.RemoveServer remove ->
          "Now stop the process at %s, if it runs.".formatted(remove.address());
      case Notice.AddWorker add ->
          "Now start it: quorate replica run ... --worker "
              + (1
                  + book.workers(party.number())
                      .indexOf(new Definition.Worker(add.address(), add.peerAddress())));
      case Notice.Move move ->
          "Now stop the process at %s, and start it at %s with the same options. Change any --listen that names the old address."
              .formatted(move.from(), move.to());
    };
  }
}
