package org.quorate.consensus;

/** One replica's signature. */
public record ReplicaSignature(int replica, byte[] signature) {}
