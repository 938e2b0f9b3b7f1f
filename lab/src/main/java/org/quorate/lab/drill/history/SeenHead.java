package org.quorate.lab.drill.history;

/** A quorum-signed tree head that a voter or a monitor accepted. The root is in base64. */
public record SeenHead(long size, String root) {}
