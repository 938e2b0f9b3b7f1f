package org.quorate.lab.crowd;

/** A departure from the product, made in the simulator's own parts. */
public enum Variant {
  /** Members and servers follow the rules of the new front door. */
  NEW_DOOR,
  /** The same, with a site that has no lights. */
  NO_LIGHTS,

  /** She opens her session as she arrives, and not at review. */
  OPENS_ON_ARRIVAL,
  /** An escrow slot costs its sealer no CPU. */
  FREE_ESCROW,
  /** Her second carrier is connected before she posts, as if she had dialled it at review. */
  WARM_CARRIER,
  /** Sealers place no trial orders. */
  NO_TRIALS,
  /** Work for members who have not pressed Cast is not gathered for longer. */
  NO_AHEAD_GATHER,
  /** A server accepts every connection, and closes those that it cannot pay for. */
  ACCEPTS_ALL,
  /** A bug: after two seconds of waiting she starts afresh, with no memory of her tries. */
  NO_BUDGET,
  /** A bug: the oldest ticket goes first, however long its member spent reading. */
  ORDERS_BY_TICKET,
  /** A bug: a server does every handshake, at once. */
  PAYS_FOR_EVERY_HANDSHAKE,
  /** A bug: when her post is slow, she posts to every replica. */
  HEDGES_POSTS,
  /** A bug: a request that she cancels never reaches the wire. */
  NEVER_CANCELS,
  /** A bug: frames share event loops with strangers. */
  SHARES_LOOPS,
  /** A bug: with a slot that is not fresh, she orders all masks again at Cast. */
  ORDERS_AGAIN
}
