/**
 * Sets an election up over the network. The coordinator only keeps and hands on the public files of
 * {@link org.quorate.election.SetUp}, and each party checks them all as if they had come by mail.
 */
package org.quorate.setup;
