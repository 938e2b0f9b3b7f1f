package org.quorate.election;

/** Where a replica's worker listens for the public and for other replicas, each as host:port. */
public record WorkerAddresses(String address, String peerAddress) {}
