package org.quorate.voter.visit;

/** Every time that a member's rules use, in ms. */
public final class MemberTimes {
  /** She takes her round trip to be this long at least, since devices and servers pause too. */
  public static final int LEAST_ROUND_TRIP = 60;

  public static final int LONGEST_ROUND_TRIP = 1_000;

  /** What she allows for an ack, beyond the way there and back. */
  public static final int ACK = 100;

  /** The same for a first answer that comes with no ack, and may need a replica's word. */
  public static final int LOOK_UP = 500;

  /** The same for a step of her session, and for a receipt when she has no lights. */
  public static final int STEP = 1_200;

  /** The least that she allows for a step after Cast, at a sealer that has been quick so far. */
  public static final int QUICK_STEP = 300;

  /** The least that she allows for a receipt after its ack. */
  public static final int RECEIPT = 400;

  /** A line shows in the lights within this long. Before Cast she allows it for any first word. */
  public static final int LIGHTS_LAG = 2_000;

  /** From a proven wait of this long, the servers are crowded. */
  public static final int CROWD = 250;

  /** A try that has had no word ends after this long. A server has closed its hello by then. */
  public static final int UNHEARD_LIFE = 32_000;

  /** Any other try ends after this long, but for a post that has had its ack. */
  public static final int HEARD_LIFE = 60_000;

  /** After her quick tries, the gaps between tries double from this. */
  public static final int FIRST_GAP = 2_000;

  public static final int LONGEST_GAP = 12_000;

  /** The gap instead, while no node answers her post or her look-up at all. */
  public static final int SEARCH_GAP = 1_000;

  /** How often she reads the lights while she waits, and for a while after. */
  public static final int WATCH_GAP = 1_000;

  /** How often she reads them otherwise. */
  public static final int READING_GAP = 30_000;

  /** How long a try waits for new lights when hers are old, beyond the way there and back. */
  public static final int LIGHTS_WAIT = 500;

  /** A reader fetches her ticket at a random moment from this long before the deadline. */
  public static final int LAST_MINUTE = 60_000;

  /** That moment is at least this long before it. */
  public static final int TICKET_MARGIN = 10_000;

  /** In a device check, she tries the session that she has cast for this long at least. */
  public static final int CHECKED_RESPOND = 8_000;

  private MemberTimes() {}
}
