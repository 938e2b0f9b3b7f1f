/** Where a drill's time goes: what each machine and process did in each second. */
package org.quorate.lab.drill.time;
