package org.quorate.authority;

/**
 * Which part of an authority a process runs. Where the definition gives a server and the counter
 * one address, naming either runs both.
 */
public sealed interface AuthorityPart {
  /** Every server and the counter. */
  record All() implements AuthorityPart {}

  /** The mask and seal server at this index of the definition's list, from 0. */
  record Server(int index) implements AuthorityPart {}

  /** The counter. */
  record Counter() implements AuthorityPart {}

  /** A helper for the counter, listening at this {@code host:port}. */
  record Shard(String address) implements AuthorityPart {}
}
