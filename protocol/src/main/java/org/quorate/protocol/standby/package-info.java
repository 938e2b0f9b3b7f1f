/**
 * Versions 1 and 2 of the ballot, which are only verified and counted. An absent authority's share
 * lies under a standby mask, which the member derives from her code and that authority's table
 * commits to.
 */
package org.quorate.protocol.standby;
