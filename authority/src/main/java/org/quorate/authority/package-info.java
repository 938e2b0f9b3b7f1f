/** An authority's process, which runs its issuing part, its counting part, or both. */
package org.quorate.authority;
