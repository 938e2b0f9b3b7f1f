/** A member's rule for masks in versions 1 and 2: witnesses, helpers and standby slots. */
package org.quorate.client.member.standby;
