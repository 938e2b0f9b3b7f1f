/**
 * Whole elections in one process, with every secret in hand: for tests, warming up, measuring, and
 * running the arguments for secrecy and receipt-freeness. It uses only the protocol's public API.
 */
package org.quorate.protocol.lab;
