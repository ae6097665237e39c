/** The timestamp oracle, its clients and their relays. */
package io.cedarleaf.tx.transaction.timestamp;
