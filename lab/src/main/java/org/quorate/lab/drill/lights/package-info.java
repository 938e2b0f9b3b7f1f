/** A drill's site: the process that gathers the lights, and the site's lies about them. */
package org.quorate.lab.drill.lights;
