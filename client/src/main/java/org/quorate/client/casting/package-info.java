/** The member's client, at home or in a booth. */
package org.quorate.client.casting;
