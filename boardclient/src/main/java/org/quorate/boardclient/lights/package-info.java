/** Gathering the servers' lights into the site's files, and reading those files. */
package org.quorate.boardclient.lights;
