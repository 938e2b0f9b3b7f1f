/** A member's rule for masks in versions 1 and 2, where the sealer fixes her standby slots. */
package org.quorate.client.member.standby;
