/**
 * The standing service: one process, at one port, that runs an organisation's nodes of many votes.
 */
package org.quorate.host;
