/** The one place where a manifest's version picks the code for its ballots and sessions. */
package org.quorate.protocol.scheme;
