/** A home leader's work on status records: staging, commit attempts and outcomes. */
package io.cedarleaf.tx.transaction.coordinator;
