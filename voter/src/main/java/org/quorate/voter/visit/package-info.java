/**
 * A member's decisions: what she asks of whom, and when she tries another node. It has no clock,
 * thread or socket, so tests and simulations run it as it is. {@code docs/spec/member.md} states
 * its rules, and {@code voter.casting} carries them out.
 */
package org.quorate.voter.visit;
