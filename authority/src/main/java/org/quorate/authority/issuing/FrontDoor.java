package org.quorate.authority.issuing;

import java.util.List;
import org.quorate.authority.line.Rounds.Lane;
import org.quorate.boardclient.health.LineStatus;
import org.quorate.boardclient.health.UnfinishedStatus;
import org.quorate.net.ListenOptions;
import org.quorate.net.Request;
import org.quorate.net.Response;

/**
 * How a server lets members in, and what it tells them meanwhile. {@link org.quorate.base.NewDoor}
 * chooses between {@link SeatedDoor} and {@link Doorway}. Thread-safe.
 */
interface FrontDoor {
  /** What a request that has no answer yet is waiting for. */
  enum Awaited {
    SESSION,
    RECEIPT,
    OTHER
  }

  /** Adds what the server's port must do for it. */
  ListenOptions guard(ListenOptions port);

  /** This request could not be answered at once. */
  void hold(HeldRequest waiting, Awaited awaited);

  /** The time on the ticket of one who says hello now. */
  long arrival();

  /** Whether a hello's look-up is left out just now. */
  boolean skipsLookUps();

  /** The greeting as it is sent. {@code reading} is whether she asked for a look-up. */
  Response greeting(Response plain, boolean reading);

  /** An open has come for this lane. {@code queue} sends it on, to be authenticated. */
  void arrive(Request http, HeldRequest waiting, Lane lane, Runnable queue);

  /** A commit, a response, a test or a fetch has been put in this lane. */
  void stepQueued(HeldRequest waiting, Lane lane);

  /** Her open is authentic. */
  void enter(Entrant entrant);

  /** The same for one whose session was dropped before she got it. */
  void enterAgain(Entrant entrant);

  /** How many it would let in now, up to {@code most}. The {@link WorkLoop}'s lock is held. */
  int admissible(int most);

  /** Lets in this round's members. The caller owes one call of {@link #masked} for each. */
  List<Entrant> admit();

  /** An admitted open has enough masks for a ballot, or has ended. */
  void masked();

  /** Gives every authentic open that waits this answer. */
  void answerAll(Response answer);

  /** A ballot with this server's seal leaves for the board. The caller owes {@link #posted}. */
  void posting(long now);

  /** The one that left at {@code since} has its answer, or its member has left. */
  void posted(long since, boolean answered);

  boolean isBoardStalled();

  /** Call it at every tick, from one timer. */
  void tick();

  /** A member may have been kept from this server. */
  void missedHello();

  /** Grows whenever that may have happened. */
  long turnedAway();

  boolean hasLine();

  /** As in {@link ServerLoad}. */
  int lineMs();

  int boardMs();

  /** Members who wait where the server cannot tell who they are. */
  UnfinishedStatus unseen();

  LineStatus status(List<Integer> silent, List<Integer> unreached);
}
