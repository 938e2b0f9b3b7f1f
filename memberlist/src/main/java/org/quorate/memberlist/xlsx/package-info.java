/** Reads the cells of an .xlsx workbook as a spreadsheet shows them. */
package org.quorate.memberlist.xlsx;
