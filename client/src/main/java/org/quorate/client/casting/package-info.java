/** The member's client and the booth. */
package org.quorate.client.casting;
