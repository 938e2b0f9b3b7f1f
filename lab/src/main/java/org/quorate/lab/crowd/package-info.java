/**
 * A crowd in virtual time. It runs the product's member, line, rounds, detector and relay as they
 * are, with a table of costs in place of cryptography, sockets and the board. A seed fixes a run.
 */
package org.quorate.lab.crowd;
