package org.quorate.lab.drill.history;

/**
 * What a voter at home waited for from Cast to her answer, in milliseconds. Where several of her
 * requests were out, the moment counts for the cause that is listed last.
 *
 * @param home no request was out: her arithmetic, the lights, or a gap between tries
 * @param silent a request that never had a word
 * @param line her first request to a node, until its first word: connecting, and its line
 * @param sealer any other request, but a post
 * @param board a post
 * @param tries how many nodes she waited for
 */
public record Spent(int home, int silent, int line, int sealer, int board, int tries) {}
