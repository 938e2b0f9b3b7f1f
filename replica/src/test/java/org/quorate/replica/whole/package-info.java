/**
 * The simulator of whole replicas. It runs the processes' own code, threads and files included,
 * with simulated time, links and power. docs/spec/consensus.md describes it.
 */
package org.quorate.replica.whole;
