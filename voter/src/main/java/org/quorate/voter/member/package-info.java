/**
 * A member's decisions: whom she asks, when she tries another node, and whom she goes without.
 * These classes have no clock, thread, socket or cryptography, so a simulator runs them as they
 * are.
 */
package org.quorate.voter.member;
