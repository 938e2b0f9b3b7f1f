/**
 * The control room: the watch on a running vote, its history, and what an officer can do about it.
 */
package org.quorate.desk.control;
