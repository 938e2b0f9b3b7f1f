package org.quorate.tlog;

/** A replica's two public keys: one signs as the log, the other as a cosigner. */
public record ReplicaKeys(Ed25519PublicKey log, Ed25519PublicKey cosigner) {}
