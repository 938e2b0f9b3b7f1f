package org.quorate.lab.crowd;

/** A departure from the product, made in the simulator's own parts. */
public enum Variant {
  /** The site has no lights. */
  NO_LIGHTS,
  /** An escrow slot costs its sealer no CPU. */
  FREE_ESCROW,
  /** Sealers place no trial orders. */
  NO_TRIALS,
  /** A bug: after two seconds of waiting she starts afresh, with no memory of her tries. */
  NO_BUDGET,
  /** A bug: a server does every handshake, at once. */
  PAYS_FOR_EVERY_HANDSHAKE,
  /** A bug: when her post is slow, she posts to every replica. */
  HEDGES_POSTS,
  /** A bug: with a slot that is not fresh, she orders all masks again at Cast. */
  ORDERS_AGAIN
}
