/** When a counter agrees to close, and how it signs the close or a later deadline. */
package org.quorate.authority.closing;
