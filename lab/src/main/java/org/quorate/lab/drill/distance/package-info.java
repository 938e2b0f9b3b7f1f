/** Puts a drill's sites and members far apart, on any network. */
package org.quorate.lab.drill.distance;
