/** The help desk in a browser: its staff, their log, and the pages. */
package org.quorate.desk;
