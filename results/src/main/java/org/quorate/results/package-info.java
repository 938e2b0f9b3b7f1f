/** The result, as files for programs, spreadsheets and print. */
package org.quorate.results;
