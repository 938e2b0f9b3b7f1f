package org.quorate.lab.crowd;

import java.util.List;
import org.quorate.voter.member.Ask;

/** How a simulated server decides whom to serve: by the old front door or by the new. */
sealed interface ServerDoor permits GateModel, SeatsModel {
  Port port();

  /** A request has come, and may get a first word at once. */
  void arrived(HeldCall call);

  /** Runs {@code queue} when this step of a session may join the rounds. */
  void seat(HeldCall call, Runnable queue);

  /** Her open is authentic. */
  void enter(HeldCall call, Ask.Open open);

  /** Microseconds for what rides on the answer to that open. */
  int ridersCost(HeldCall call, Ask.Open open);

  int admissible(int most);

  List<HeldCall> admit(int most);

  /** A session that it let in has the masks that a ballot needs. */
  void masked();

  /** A commit or a respond has had its round. */
  void stepped(HeldCall call);

  void posting(int now);

  void posted(int since, boolean answered);

  boolean isBoardStalled();

  boolean hasLine();

  boolean looksUpAtHello();

  boolean hangsUpOnReaders();

  /** A count that grows whenever it may have kept a member from coming in time. */
  long turnedAway();

  /** From now on it lets in only those who came before this time. */
  void admitBefore(long time);

  void tick();

  /** Takes out the opens that await a round. */
  List<HeldCall> drain();

  /** It is answering that server's frame. This gives what runs there when the answer arrives. */
  Runnable tell(ServerDoor other);
}
