package org.quorate.reader;

/**
 * What an authority's counter says of itself at {@code /status}. Nothing signs it, so it is for
 * display only.
 *
 * @param size log entries that it has verified
 * @param opened whether it has released its opening
 */
public record AuthorityStatus(
    int authority, boolean ready, long size, long ballots, boolean closed, boolean opened) {}
