/** A leader's part in backup, restore and outcome retention. */
package io.cedarleaf.tx.transaction.maintenance;
