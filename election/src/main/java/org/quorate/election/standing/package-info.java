/** What an organiser and the organisations' standing services say to each other. */
package org.quorate.election.standing;
