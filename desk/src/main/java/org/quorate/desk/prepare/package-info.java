/** The organiser's steps, from a draft of the election file to the published result. */
package org.quorate.desk.prepare;
