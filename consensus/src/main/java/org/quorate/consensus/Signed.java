package org.quorate.consensus;

/** One replica's signature. */
public record Signed(int replica, byte[] signature) {}
