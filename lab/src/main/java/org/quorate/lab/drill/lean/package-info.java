/**
 * A load generator's voter who keeps no secret, and her connections. She gives away her answers and
 * her credential, so she is for a drill's throwaway election only. Servers should do as much for
 * her as for a real voter. See journal/a-voter-for-a-millisecond.md.
 */
package org.quorate.lab.drill.lean;
