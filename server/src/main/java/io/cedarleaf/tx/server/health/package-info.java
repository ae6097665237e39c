/** Decides whether an event loop is far slower than its peers, and where leaders should run. */
package io.cedarleaf.tx.server.health;
