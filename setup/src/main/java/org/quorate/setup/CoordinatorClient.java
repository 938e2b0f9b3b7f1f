package org.quorate.setup;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.quorate.base.Futures;
import org.quorate.base.Json;
import org.quorate.base.PendingFile;
import org.quorate.election.Progress;
import org.quorate.election.SafeText;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.setup.SetUpApi.Status;
import org.quorate.tlog.Sha256;

/** A party's requests. Each is tried until the coordinator answers, so it may restart meanwhile. */
final class CoordinatorClient {
  private static final Duration ASK_EVERY = Duration.ofMillis(500);
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final int MAX_QUOTED_CHARS = 4000;
  private static final int TOO_SLOW = 408;
  private static final int LEAST_PIECE_BYTES = 4 << 10;

  /** A piece that took less is followed by one twice as large. */
  private static final Duration QUICK = Duration.ofSeconds(2);

  /** The work at hand is out of date, and the party must look at the definition again. */
  static final class Stale extends Exception {}

  private final Network network;
  private final Invitation invitation;
  private final byte[] card;
  private final Operator operator;
  private String lastSaid = "";
  private int pieceBytes = 8 * LEAST_PIECE_BYTES;

  CoordinatorClient(Network network, Invitation invitation, byte[] card, Operator operator) {
    this.network = network;
    this.invitation = invitation;
    this.card = card;
    this.operator = operator;
  }

  Status status() throws InterruptedException, Stale {
    return Json.read(ask(Request.post(own(SetUpApi.JOIN), card)), Status.class);
  }

  String awaitDefinition() throws InterruptedException, Stale {
    Status status = status();
    for (; status.definition().isEmpty(); status = status()) {
      waitBecause(status.waiting());
    }
    return status.definition();
  }

  void awaitFiles(String hash, List<String> names) throws InterruptedException, Stale {
    for (Status status = status(); ; status = status()) {
      if (!status.definition().equals(hash)) {
        throw new Stale();
      }
      if (status.files().containsAll(names)) {
        return;
      }
      waitBecause(status.waiting());
    }
  }

  /** Leaves a file that is there already, and continues one that was begun. */
  void download(String hash, Path dir, String name, long maxBytes)
      throws IOException, InterruptedException, Stale {
    Path file = dir.resolve(name);
    if (Files.exists(file)) {
      return;
    }
    Path part = SetUpFiles.beside(file, ".part");
    PendingFile.createFolder(Objects.requireNonNull(part.getParent()));
    try (FileChannel out = FileChannel.open(part, CREATE, APPEND);
        Progress.Task task = operator.progress().start("Fetching " + name, maxBytes - out.size())) {
      byte[] piece;
      do {
        piece =
            ask(
                Request.get(path(SetUpApi.PIECE, hash, out.size(), name))
                    .allowingAnswerOf(SetUpApi.PIECE_BYTES));
        if (out.size() + piece.length > maxBytes) {
          throw new IllegalArgumentException("the coordinator's " + name + " is too long.");
        }
        Channels.newOutputStream(out).write(piece);
        task.advance(piece.length);
      } while (piece.length == SetUpApi.PIECE_BYTES);
    }
    PendingFile.rename(part, file);
  }

  /** If the coordinator has the file already, this only checks that it is the same. */
  void upload(String hash, Path dir, String name) throws IOException, InterruptedException, Stale {
    Path file = dir.resolve(name);
    long size = Files.size(file);
    if (!status().files().contains(name)) {
      sendPieces(hash, file, name);
    }
    ask(Request.post(path(SetUpApi.COMMIT, hash, size, name), Sha256.ofFile(file)));
  }

  /** A piece has a limited time to arrive, so its size follows the uplink's speed. */
  private void sendPieces(String hash, Path file, String name)
      throws IOException, InterruptedException, Stale {
    try (RandomAccessFile in = new RandomAccessFile(file.toFile(), "r");
        Progress.Task task = operator.progress().start("Sending " + name, in.length())) {
      for (long offset = 0; offset < in.length(); ) {
        byte[] piece = new byte[(int) Math.min(pieceBytes, in.length() - offset)];
        in.seek(offset);
        in.readFully(piece);
        long began = System.nanoTime();
        if (answer(Request.post(path(SetUpApi.PIECE, hash, offset, name), piece)).status()
            == TOO_SLOW) {
          pieceBytes = Math.max(LEAST_PIECE_BYTES, piece.length / 2);
          waitBecause("Sending " + name + " in smaller pieces, since the link is slow.");
          continue;
        }
        if (System.nanoTime() - began < QUICK.toNanos()) {
          pieceBytes = Math.min(SetUpApi.PIECE_BYTES, 2 * pieceBytes);
        }
        offset += piece.length;
        task.advance(piece.length);
      }
    }
  }

  /** Tried once, since the coordinator stops when it has heard this from everyone. */
  void reportDone(String hash) throws InterruptedException {
    try {
      send(Request.post(own(SetUpApi.DONE + hash), new byte[0]));
    } catch (IOException e) {
      operator.say(
          "The coordinator may not have heard that you are done. If it waits for you, run this again.");
    }
  }

  private String path(String route, String hash, long number, String name) {
    return own(route + hash + "/" + number + "/" + name);
  }

  private String own(String path) {
    return "/" + invitation.token() + path;
  }

  private byte[] ask(Request request) throws InterruptedException, Stale {
    Response response = answer(request);
    for (; response.status() == TOO_SLOW; response = answer(request)) {
      waitBecause("Waiting for the coordinator: requests take too long to reach it.");
    }
    return response.body();
  }

  /** One with the status 200, or {@link #TOO_SLOW}. */
  private Response answer(Request request) throws InterruptedException, Stale {
    while (true) {
      String trouble;
      try {
        Response response = send(request);
        if (response.status() == 200 || response.status() == TOO_SLOW) {
          return response;
        }
        if (response.status() == SetUpApi.STALE) {
          Thread.sleep(ASK_EVERY);
          throw new Stale();
        }
        if (response.status() < 500) {
          throw new IllegalStateException("the coordinator refuses: " + tamed(response.text()));
        }
        trouble = "it answers " + response.status();
      } catch (IOException e) {
        trouble = String.valueOf(e.getMessage());
      }
      waitBecause("Waiting for the coordinator at " + invitation.coordinator() + ": " + trouble);
    }
  }

  private Response send(Request request) throws IOException, InterruptedException {
    try {
      return Futures.awaitIo(network.send(invitation.coordinator(), request, TIMEOUT), TIMEOUT);
    } finally {
      requireNoInterrupt();
    }
  }

  private static void requireNoInterrupt() throws InterruptedException {
    if (Thread.interrupted()) {
      throw new InterruptedException();
    }
  }

  private void waitBecause(String why) throws InterruptedException {
    if (!why.equals(lastSaid)) {
      lastSaid = why;
      // The prefix keeps the coordinator from printing a line that passes for a checked one.
      operator.say("Waiting " + tamed(why.replaceFirst("^Waiting ", "")));
    }
    Thread.sleep(ASK_EVERY);
  }

  private static String tamed(String text) {
    return SafeText.spelled(text.substring(0, Math.min(text.length(), MAX_QUOTED_CHARS)).strip());
  }
}
