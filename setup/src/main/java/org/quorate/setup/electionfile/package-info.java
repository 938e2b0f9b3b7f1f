/** Turning the organiser's election file into a definition, and showing it before anyone signs. */
package org.quorate.setup.electionfile;
