/** The members' web pages as static files. */
package org.quorate.voter.site;
