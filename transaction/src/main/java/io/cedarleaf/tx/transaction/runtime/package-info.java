/** The interfaces to the hosting event loop, options, and message utilities. */
package io.cedarleaf.tx.transaction.runtime;
