/**
 * The cluster map: its replicated state, its distribution, and the planning of replica moves. All
 * classes are deterministic, and run on the loop that owns the metadata group's number.
 */
package io.cedarleaf.tx.server.membership;
