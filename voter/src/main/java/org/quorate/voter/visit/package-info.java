/**
 * A member's decisions under the new front door: what she asks of whom, and when she tries another
 * node. It has no clock, thread or socket, so tests and simulations run it as it is. {@code
 * docs/spec/member.md} states its rules, and {@code client.casting} carries them out.
 */
package org.quorate.voter.visit;
