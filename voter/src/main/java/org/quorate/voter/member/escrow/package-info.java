/** A member's rule for masks in version 3: a slot with no good note goes into escrow. */
package org.quorate.voter.member.escrow;
