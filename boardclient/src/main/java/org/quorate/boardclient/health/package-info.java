/** What nodes say of themselves, which nothing signs, and the checks behind a node's own health. */
package org.quorate.boardclient.health;
