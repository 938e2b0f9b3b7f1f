package org.quorate.cli;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;
import org.quorate.boardclient.addresses.AddressBook;
import org.quorate.boardclient.addresses.Directory;
import org.quorate.boardclient.reading.PublicRecord;
import org.quorate.net.Network;
import org.quorate.protocol.definition.Manifest;
import picocli.CommandLine.ITypeConverter;

/** The voting site's address is the one that members know, so it also leads to the record. */
final class VotingSite {
  private VotingSite() {}

  /** Whether this folder or address holds the pages and is no record itself. */
  static boolean isAt(String place) throws IOException {
    return !has(place, "checkpoint") && has(place, "texts.json");
  }

  /** Where the site at this place keeps its copy of the record, if it has one. */
  static Optional<String> recordAt(String place) throws IOException {
    return isAt(place) && has(place, "record/checkpoint")
        ? Optional.of(recordOf(place))
        : Optional.empty();
  }

  /** Where it would keep one. */
  static String recordOf(String place) {
    return place.replaceFirst("/?$", "/record/");
  }

  /** Takes a page's address as a browser shows it for its site's. A link's code goes no further. */
  static final class Address implements ITypeConverter<String> {
    @Override
    public String convert(String place) {
      return place.contains("://")
          ? place
              .replaceFirst("(?s)[?#].*", "")
              .replaceFirst("/(index|receipt|status)\\.html$", "/")
          : place;
    }
  }

  /**
   * A client that starts from the notices beside the manifest, in a folder or at an address. A
   * site's record has those of the site.
   */
  static Directory network(Network sockets, Manifest manifest, String place) throws IOException {
    if (!place.contains("://")) {
      return Directory.open(sockets, manifest, Path.of(place));
    }
    AddressBook book = new AddressBook(manifest.definition());
    for (String beside : new TreeSet<>(List.of(place, place.replaceFirst("/record/?$", "/")))) {
      try (PublicRecord files = PublicRecord.at(beside)) {
        book = book.withAll(manifest, files.read(Directory.FILE, Directory.MAX_SET_BYTES));
      } catch (IOException | IllegalArgumentException none) {
        // Any node that answers has them too.
      }
    }
    return Directory.of(sockets, manifest, book);
  }

  /** Throws if the place does not say, so that an outage is not taken for another kind of place. */
  private static boolean has(String place, String file) throws IOException {
    try (PublicRecord files = PublicRecord.at(place)) {
      files.sources().getFirst().open(file, 0).close();
      return true;
    } catch (NoSuchFileException | AccessDeniedException e) {
      return false;
    }
  }
}
