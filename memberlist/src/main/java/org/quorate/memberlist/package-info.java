/** Reading and checking a member list, from a CSV file or a workbook. */
package org.quorate.memberlist;
